package io.ringstream.shard;

import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.shard.read.ReadFilter;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentInfo;
import io.ringstream.shard.store.StoredChunk;
import java.util.Optional;

/** The disk room that the current step of a replica's maintenance holds. */
final class StepReservation {
  private static final int READ_LINKS = 8192;

  private final DiskLedger ledger;
  private Optional<Reservation> held = Optional.empty();

  StepReservation(DiskLedger ledger) {
    this.ledger = ledger;
  }

  boolean tryTake(Priority priority, long bytes) {
    release();
    held = ledger.tryReserve(priority, bytes);
    return held.isPresent();
  }

  /** If a whole copy of the segment would not fit, it is read once to see how much of it stays. */
  boolean tryTakeForPurge(LinkStore store, SegmentInfo segment, ReadFilter rules) {
    if (segment.bytes() <= ledger.availableBytes(Priority.PURGE)) {
      return tryTake(Priority.PURGE, segment.bytes());
    }
    long keptBytes = 0;
    long end = segment.span().to();
    for (long at = segment.span().from(); at < end; ) {
      for (StoredChunk chunk : store.read(new PositionRange(at, end), READ_LINKS)) {
        for (StoredChunk kept : rules.purged(chunk)) {
          keptBytes += kept.packed().length + kept.survivors().length;
        }
        at = chunk.to();
      }
    }
    return tryTake(Priority.PURGE, keptBytes);
  }

  void release() {
    held.ifPresent(Reservation::close);
  }
}
