package io.ringstream.forest;

/**
 * The stages in which to look a label up, and which entry is wanted if several of them have one.
 *
 * @param to the stage after the last one
 */
public record StageRange(int from, int to, boolean oldest) {
  public static StageRange newestBefore(int to) {
    return new StageRange(0, to, false);
  }

  public static StageRange newestIn(int from, int to) {
    return new StageRange(from, to, false);
  }

  public static StageRange oldestBefore(int to) {
    return new StageRange(0, to, true);
  }

  public StageRange endingBy(int end) {
    return new StageRange(from, Math.min(to, end), oldest);
  }

  public boolean isEmpty() {
    return to <= from;
  }

  /** Whether an entry of {@code stage} is a better answer than one of {@code best}, or none. */
  boolean prefers(int stage, int best) {
    return stage >= from
        && stage < to
        && (best == DirectoryEntries.NONE || (oldest ? stage < best : stage > best));
  }
}
