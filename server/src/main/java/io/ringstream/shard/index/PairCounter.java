package io.ringstream.shard.index;

import io.ringstream.model.StringDictionary;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the files that one replica's {@link PairCounts} lack. Each window takes one step of the
 * index loop, so it can use the memory that building an index run takes in other steps.
 *
 * <p>A name is busy if it is in enough chunks of a sample. That threshold follows the traffic, so
 * that a window's pairs just fit in memory. It also bounds the disk that they take.
 */
public final class PairCounter {
  private static final Logger LOG = LoggerFactory.getLogger(PairCounter.class);

  private static final long IDLE_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 30_000;
  private static final int READ_LINKS = 8192;
  private static final int SAMPLE_ONE_IN = 4;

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
    if (counts.main.isClosed()) {
      return;
    }
    long pauseMillis = IDLE_MILLIS;
    try {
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
    if (lacksLate.isEmpty() && next.isEmpty()) {
      return false;
    }
    Optional<Reservation> room = ledger.tryReserve(Priority.BACKGROUND, 2 * heapBytes);
    if (room.isEmpty()) {
      return false;
    }
    try (var _ = room.get()) {
      if (lacksLate.isPresent()) {
        writeLateFile(lacksLate.get().main(), purgedThrough);
      } else {
        writeWindow(next.orElseThrow(), purgedThrough);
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

  private void writeWindow(PositionRange span, int purgedThrough) throws IOException {
    NameHashSet busy = busyNames(span);
    var main = new PairTable(seed, busy);
    var late = new PairTable(seed, busy);
    long lateBeforeMillis = IndexRunBuilder.lateBeforeMillis(store.read(span, READ_LINKS));
    if (!count(span, lateBeforeMillis, Map.of(IndexLayer.MAIN, main, IndexLayer.LATE, late))) {
      threshold += 1 + threshold / 2;
      return;
    }
    // A late file that is left from before counts other names.
    counts.deleteIn(span);
    main.publish(counts.main, span, purgedThrough);
    late.publish(counts.late, span, purgedThrough);
    if (main.heapBytes() + late.heapBytes() < heapBytes * 2 / 3) {
      threshold = Math.max(lowestThreshold, threshold * 4 / 5);
    }
  }

  private void writeLateFile(IndexRun main, int purgedThrough) throws IOException {
    var busy = new NameHashSet(seed);
    if (counts.main.read(main, cursor -> PairEntries.readNames(cursor, busy))) {
      var late = new PairTable(seed, busy);
      if (count(main.span(), main.earliestMillis(), Map.of(IndexLayer.LATE, late))) {
        late.publish(counts.late, main.span(), purgedThrough);
      } else {
        counts.deleteIn(main.span());
      }
    }
  }

  /** Names share counters, so a few quiet ones are taken too. That only costs their pairs. */
  private NameHashSet busyNames(PositionRange span) {
    var busy = new NameHashSet(seed);
    var hash = new CRC32C();
    int[] chunks = new int[Integer.highestOneBit(Math.toIntExact(Math.max(64, heapBytes / 16)))];
    for (long at = span.from(); at < span.to() && busy.start(busy.size()) < heapBytes / 8; ) {
      List<StoredChunk> page = store.read(new PositionRange(at, span.to()), READ_LINKS);
      for (StoredChunk stored : page) {
        StringDictionary words = stored.chunk().unpack().names();
        for (int word = 0; word < words.size(); word++) {
          hash.reset();
          hash.update(words.bytes(), words.start(word), words.length(word));
          if (++chunks[(int) hash.getValue() & (chunks.length - 1)] >= threshold) {
            busy.add(words.bytes(), words.start(word), words.end(word));
          }
        }
      }
      at += SAMPLE_ONE_IN * (page.getLast().to() - at);
    }
    return busy;
  }

  /** False if the pairs do not fit in memory. Chunks without rows of those layers stay packed. */
  private boolean count(
      PositionRange span, long lateBeforeMillis, Map<IndexLayer, PairTable> tables) {
    for (long at = span.from(); at < span.to() && heapBytes(tables) > 0; ) {
      for (StoredChunk stored : store.read(new PositionRange(at, span.to()), 4 * READ_LINKS)) {
        for (StoredChunk part : stored.parts()) {
          var rows = new LayerRows(part, new PositionRange(at, span.to()), lateBeforeMillis);
          tables.forEach(
              (layer, table) -> {
                BitSet own = rows.of(layer);
                if (!own.isEmpty()) {
                  table.add(rows.chunk(), own);
                }
              });
        }
        if (heapBytes(tables) > heapBytes) {
          return false;
        }
        at = stored.to();
      }
    }
    return true;
  }

  /** It is 0 only if no name is busy. */
  private static long heapBytes(Map<IndexLayer, PairTable> tables) {
    return tables.values().stream().mapToLong(PairTable::heapBytes).sum();
  }
}
