package io.ringstream.harness.recorder;

/**
 * The part of a workload that one of {@code count} generators sends. It goes by producers, so that
 * each generator can number its batches without asking the others.
 */
public record Share(int index, int count) {
  public static final Share ALL = new Share(0, 1);

  public Share {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("Shares are 0/N to N-1/N, not " + index + "/" + count);
    }
  }

  /** Reads 2/4. */
  public static Share parse(String text) {
    int slash = text.indexOf('/');
    return new Share(
        Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
  }

  /** The parts of all shares add up to {@code total}. */
  public int partOf(int total) {
    return (total + index) / count;
  }

  boolean has(int producer) {
    return producer % count == index;
  }
}
