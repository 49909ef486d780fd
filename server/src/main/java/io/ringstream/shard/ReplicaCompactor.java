package io.ringstream.shard;

import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.SegmentInfo;
import java.util.function.LongSupplier;

/** Repacks a replica's segments of small chunks or of an earlier release, and summarizes all. */
final class ReplicaCompactor {
  /** Conversions take at most a tenth of the time. */
  private static final int REST_PER_CONVERSION = 9;

  private static final long SUMMARY_BYTES = 1 << 20;
  private static final long SUMMARY_MILLIS = 30;
  private static final int SUMMARY_STEPS = 8;

  private final LinkStore store;
  private final StepReservation room;
  private final EventLoop clock;
  private long nextConversionMillis;
  private long nextSummaryMillis;

  ReplicaCompactor(LinkStore store, DiskLedger ledger, EventLoop clock) {
    this.store = store;
    this.room = new StepReservation(ledger);
    this.clock = clock;
    nextConversionMillis = clock.nowMillis();
    nextSummaryMillis = clock.nowMillis();
  }

  /** False if nothing is due, or there is no room for it. */
  boolean compactOnce() {
    boolean compacted =
        room.tryTake(Priority.FOREST, store.bytesToCompact()) && store.compactOnce();
    room.release();
    return compacted;
  }

  /** Works briefly on the summaries of segments, if the core has time to spare. */
  void summarizeSome() {
    long startMillis = clock.nowMillis();
    if (startMillis < nextSummaryMillis
        || clock.isShortOfCpu()
        || !room.tryTake(Priority.BACKGROUND, SUMMARY_BYTES)) {
      return;
    }
    LongSupplier restMillis = clock.startBackgroundStep();
    for (int step = 0; step < SUMMARY_STEPS; step++) {
      if (!store.summarizeSome() || clock.nowMillis() - startMillis >= SUMMARY_MILLIS) {
        break;
      }
    }
    room.release();
    nextSummaryMillis = clock.nowMillis() + restMillis.getAsLong();
  }

  /** Moves one old segment's late links to a side file, so that no purge has to. */
  void convertOnce() {
    long startMillis = clock.nowMillis();
    SegmentInfo old =
        startMillis < nextConversionMillis ? null : store.nextToConvert().orElse(null);
    if (old != null && room.tryTake(Priority.BACKGROUND, 2 * old.bytes())) {
      store.convert(old);
      room.release();
      long endMillis = clock.nowMillis();
      nextConversionMillis = endMillis + REST_PER_CONVERSION * (endMillis - startMillis);
    }
  }
}
