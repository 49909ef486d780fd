package io.ringstream.platform.raft;

import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * What this node's logs hold in the {@link DiskLedger}. An entry is written twice: to its log, and
 * to a segment when it is applied. Room for the second write stays reserved in between.
 */
final class LogReservations {
  private final DiskLedger ledger;
  private final LongSupplier countUnappliedBytes;
  private Reservation unapplied;
  private long unappliedBytes;

  LogReservations(DiskLedger ledger, LongSupplier countUnappliedBytes) {
    this.ledger = ledger;
    this.countUnappliedBytes = countUnappliedBytes;
    this.unapplied = ledger.reserve(0);
  }

  /**
   * Room for entries that the group committed without this member.
   *
   * @param areTheLast a follower purges nothing, and so frees no room, until it has these
   */
  Optional<Reservation> tryReserve(long bytes, boolean areTheLast) {
    Priority priority = areTheLast ? Priority.PURGE : Priority.JOURNAL;
    if (ledger.availableBytes(priority) < 2 * bytes) {
      recount();
    }
    return ledger.tryReserve(priority, 2 * bytes);
  }

  synchronized void noteAppended(long bytes) {
    hold(unappliedBytes + bytes);
  }

  /** This lists the logs' files, so it is not done for each entry. */
  synchronized void recount() {
    hold(countUnappliedBytes.getAsLong());
  }

  private void hold(long bytes) {
    Reservation earlier = unapplied;
    unapplied = ledger.reserve(bytes);
    unappliedBytes = bytes;
    earlier.close();
  }
}
