package io.ringstream.forest;

/**
 * The stages in which to look a label up, and which entry is wanted if several of them have one.
 *
 * @param to the stage after the last one
 */
public record StageLookupRange(int from, int to, Wanted wanted) {
  /** Which of a label's entries a lookup returns. */
  public enum Wanted {
    NEWEST,
    OLDEST,
    /** Those in which it is a root; see {@link LabelLookupResults#runsBefore}. */
    ALL
  }

  public static StageLookupRange newestBefore(int to) {
    return new StageLookupRange(0, to, Wanted.NEWEST);
  }

  public static StageLookupRange newestIn(int from, int to) {
    return new StageLookupRange(from, to, Wanted.NEWEST);
  }

  public static StageLookupRange oldestBefore(int to) {
    return new StageLookupRange(0, to, Wanted.OLDEST);
  }

  public static StageLookupRange allBefore(int to) {
    return new StageLookupRange(0, to, Wanted.ALL);
  }

  public boolean oldest() {
    return wanted == Wanted.OLDEST;
  }

  public StageLookupRange endingBy(int end) {
    return new StageLookupRange(from, Math.min(to, end), wanted);
  }

  public boolean isEmpty() {
    return to <= from;
  }

  /** Whether an entry of {@code stage} is a better answer than one of {@code best}, or none. */
  boolean prefers(int stage, int best) {
    return stage >= from
        && stage < to
        && (best == LabelLookupResults.NONE || (oldest() ? stage < best : stage > best));
  }
}
