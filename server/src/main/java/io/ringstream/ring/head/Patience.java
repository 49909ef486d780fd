package io.ringstream.ring.head;

import java.util.Arrays;

/**
 * Says how long a head waits for nodes. Healthy rounds take 5 ms in one cluster and 400 in another,
 * so it goes by the recent ones. See journal/redoing-rounds.md.
 */
final class Patience {
  private static final int ROUNDS = 9;
  private static final long FIRST_GUESS_MILLIS = 400;
  private static final long MIN_OVERDUE_MILLIS = 50;

  /** A healthy node pauses for nearly this long, in a collection or at its host's whim. */
  private static final long MIN_GRACE_MILLIS = 100;

  /** A connection fails by itself before a grace that has doubled so often is over. */
  private static final int MAX_DOUBLINGS = 5;

  private final long[] roundMillis = new long[ROUNDS];
  private int next;
  private long usualMillis = FIRST_GUESS_MILLIS;
  private int abandonsInARow;

  Patience() {
    Arrays.fill(roundMillis, FIRST_GUESS_MILLIS);
  }

  /** After this long, the head asks which nodes are there. That changes nothing by itself. */
  long overdueMillis() {
    return Math.max(MIN_OVERDUE_MILLIS, usualMillis * 5 / 4);
  }

  /**
   * How long after most others a node may reply. That grows with the work that a repeat would do
   * again, and doubles with each abandoned attempt, so that some attempt ends.
   */
  long graceMillis(long attemptMillis) {
    return Math.max(MIN_GRACE_MILLIS, Math.max(usualMillis, attemptMillis) / 2)
        << Math.min(abandonsInARow, MAX_DOUBLINGS);
  }

  boolean isExhausted() {
    return abandonsInARow >= MAX_DOUBLINGS;
  }

  void abandoned() {
    abandonsInARow++;
  }

  void roundEnded(long millis) {
    abandonsInARow = 0;
    roundMillis[next] = millis;
    next = (next + 1) % ROUNDS;
    usualMillis = Arrays.stream(roundMillis).sorted().toArray()[ROUNDS / 2];
  }
}
