package io.ringstream.consensus;

import java.util.Comparator;

/** Names one entry of a log. The order is Raft's "at least as up to date": by term, then index. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
  /** The last entry of an empty log. */
  public static final EntryId NONE = new EntryId(0, -1);

  private static final Comparator<EntryId> ORDER =
      Comparator.comparingLong(EntryId::term).thenComparingLong(EntryId::index);

  @Override
  public int compareTo(EntryId other) {
    return ORDER.compare(this, other);
  }

  public boolean isAtLeast(EntryId other) {
    return compareTo(other) >= 0;
  }

  /** The number of the {@link Epoch} in which the entry was written. */
  public int epoch() {
    return Epoch.numberOf(term);
  }
}
