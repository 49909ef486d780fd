package io.ringstream.platform.raft;

import java.util.Comparator;

/**
 * Identifies a log entry by its term and index. The order is Raft's "at least as up to date": by
 * term, then index.
 */
public record LogEntryId(long term, long index) implements Comparable<LogEntryId> {
  /** The last entry of an empty log. */
  public static final LogEntryId NONE = new LogEntryId(0, -1);

  private static final Comparator<LogEntryId> ORDER =
      Comparator.comparingLong(LogEntryId::term).thenComparingLong(LogEntryId::index);

  @Override
  public int compareTo(LogEntryId other) {
    return ORDER.compare(this, other);
  }

  public boolean isAtLeast(LogEntryId other) {
    return compareTo(other) >= 0;
  }

  /** The number of the {@link RecoveryEpoch} in which the entry was written. */
  public int epoch() {
    return RecoveryEpoch.numberOf(term);
  }
}
