package io.ringstream.shard.index;

import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the files that one replica's {@link PairCounts} lack. Each pass over a window takes one
 * step of the index loop, so it can use the memory that building an index run takes in other steps.
 *
 * <p>A name is busy if it is in enough chunks of a sample. That threshold follows the traffic, so
 * that a window's pairs just fit the allowance of a {@link WindowCount}.
 */
public final class PairCounter {
  private static final Logger LOG = LoggerFactory.getLogger(PairCounter.class);

  private static final long IDLE_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 30_000;

  private final EventLoop loop;
  private final LinkStore store;
  private final PairCounts counts;
  private final DiskLedger ledger;
  private final BooleanSupplier mayWork;
  private final long seed;
  private final long heapBytes;
  private final long windowLinks;
  private final int lowestThreshold;
  private int threshold;
  private @Nullable WindowCount underWay;

  /** Works on {@code loop}, whenever {@code mayWork} is true, until the counts are closed. */
  public PairCounter(
      EventLoop loop,
      LinkStore store,
      PairCounts counts,
      Indexer.Settings settings,
      DiskLedger ledger,
      BooleanSupplier mayWork) {
    this.loop = loop;
    this.store = store;
    this.counts = counts;
    this.ledger = ledger;
    this.mayWork = mayWork;
    seed = settings.seed();
    heapBytes = PairTable.limitHeap(settings.builderBytes());
    // A tiny budget is a test's, whose few links must fill some windows.
    windowLinks = heapBytes < 1 << 17 ? Math.max(32, settings.tailLinks()) : heapBytes / 4;
    lowestThreshold = Math.toIntExact(1 + (windowLinks >> 20));
    threshold = lowestThreshold;
    loop.execute(this::step);
  }

  private void step() {
    long pauseMillis = IDLE_MILLIS;
    try {
      // A purge waits for an obsolete window's temporary file.
      if (underWay != null && underWay.isObsolete()) {
        endWindow();
      }
      if (counts.main.isClosed()) {
        endWindow();
        return;
      }
      // The links of a gap may be given up as lost, and must not be counted then.
      store.gaps().forEach(counts::deleteIn);
      if (mayWork.getAsBoolean() && writeNext()) {
        pauseMillis = 0;
      }
    } catch (LinkIndex.Superseded | MissingLinksException _) {
      pauseMillis = IDLE_MILLIS;
    } catch (IOException failure) {
      if (!counts.main.isClosed()) {
        LOG.warn("Counting the links of busy entities will be tried again: {}", failure.toString());
      }
      pauseMillis = RETRY_MILLIS;
    }
    loop.after(pauseMillis, this::step);
  }

  private boolean writeNext() throws IOException {
    int purgedThrough = Math.min(counts.main.purgedThrough(), counts.late.purgedThrough());
    Optional<PairCounts.Window> lacksLate =
        counts.windows().stream().filter(window -> window.late() == null).findFirst();
    Optional<PositionRange> next = nextWindow();
    if (underWay == null && lacksLate.isEmpty() && next.isEmpty()) {
      return false;
    }
    Optional<Reservation> room = ledger.tryReserve(Priority.BACKGROUND, 2 * heapBytes);
    if (room.isEmpty()) {
      return false;
    }
    try (var _ = room.get()) {
      if (underWay != null) {
        advance(underWay);
      } else if (lacksLate.isPresent()) {
        writeLateFile(lacksLate.get().main(), purgedThrough);
      } else {
        underWay = start(next.orElseThrow(), purgedThrough);
      }
    }
    return true;
  }

  /** The newest links wait until they fill a window. */
  private Optional<PositionRange> nextWindow() {
    List<PositionRange> gaps = store.gaps();
    return LinkIndex.holes(counts.main.runs(), Long.MAX_VALUE).stream()
        .map(hole -> new PositionRange(hole.from(), Math.min(hole.to(), hole.from() + windowLinks)))
        .filter(span -> span.to() <= store.end() && gaps.stream().noneMatch(span::overlaps))
        .findFirst();
  }

  private WindowCount start(PositionRange span, int purgedThrough) throws IOException {
    var busy = new BusyNames(store, span, seed, heapBytes, threshold);
    // A late file that is left from before counts other names.
    counts.deleteIn(span);
    var file =
        new PairFileWriter(counts.main, counts.main.nextSerial(), span, purgedThrough, busy.times);
    return new WindowCount(store, busy, file, seed, heapBytes);
  }

  private void advance(WindowCount current) throws IOException {
    boolean hasEnded = true;
    try {
      hasEnded = current.step();
    } finally {
      if (hasEnded) {
        endWindow();
      }
    }
    if (current.usedShare() >= 1) {
      raiseThreshold();
    } else if (hasEnded && current.usedShare() < 0.7) {
      threshold = Math.max(lowestThreshold, threshold * 4 / 5);
    }
  }

  private void endWindow() throws IOException {
    WindowCount ended = underWay;
    underWay = null;
    if (ended != null) {
      ended.close();
    }
  }

  private void raiseThreshold() {
    threshold = (int) Math.min(windowLinks, threshold + 1L + threshold / 2);
  }

  private void writeLateFile(IndexRun main, int purgedThrough) throws IOException {
    var busy = new NameHashSet(seed);
    if (!counts.main.read(main, cursor -> PairEntries.readNames(cursor, busy))) {
      return;
    }
    var late = new PairTable(seed, busy, heapBytes);
    if (busy.size() > 0
        && !LayerRows.scan(store, main.span(), main.earliestMillis(), IndexLayer.LATE, late)) {
      raiseThreshold();
      counts.deleteIn(main.span());
      return;
    }
    try (var file =
        new PairFileWriter(
            counts.late, counts.lateSerialFor(main), main.span(), purgedThrough, late.times())) {
      file.addPairs(late, 0);
      file.publish(busy, late::hasPairs);
    }
  }
}
