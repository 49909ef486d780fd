package io.ringstream.forest.bulk;

/**
 * The tickets of a {@link WeighTask}. Their task is where a {@link VertexBatch} has it, and their
 * batch is higher than any that settling reaches.
 *
 * <pre>
 * ticket = the task (16 bits) | its kind (2) | a tally, or how many satellites came before (46)
 * </pre>
 */
final class TableTickets {
  private static final int KIND_SHIFT = 46;
  private static final long TALLY = 2;
  private static final long SATELLITE = 3;

  private TableTickets() {}

  static long ofTally(int task, int tally) {
    return of(task, TALLY, tally);
  }

  /** For a satellite that no tally has counted. */
  static long ofSatellite(int task, long ordinal) {
    return of(task, SATELLITE, ordinal);
  }

  /** The first that settling gives, to the partition's own anchors. */
  static long ofFirstAnchor(int task) {
    return of(task, 0, 0);
  }

  static boolean isOfTally(long ticket) {
    return ((ticket >>> KIND_SHIFT) & 3) == TALLY;
  }

  static boolean isOfSatellite(long ticket) {
    return ((ticket >>> KIND_SHIFT) & 3) == SATELLITE;
  }

  static int tallyOf(long ticket) {
    return (int) ticket;
  }

  private static long of(int task, long kind, long number) {
    return ((((long) task << 2) | kind) << KIND_SHIFT) | number;
  }
}
