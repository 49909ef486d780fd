package io.ringstream.shard.index;

import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica's index complete and compact, a short step at a time. It leaves out what an
 * {@link IndexCopier} brings from another replica.
 */
public final class Indexer {
  private static final Logger LOG = LoggerFactory.getLogger(Indexer.class);

  private static final long IDLE_MILLIS = 500;
  private static final long RETRY_MILLIS = 5_000;
  private static final int READ_LINKS = 8192;
  private static final int MAX_BYTES_PER_LINK = 64;

  private final EventLoop loop;
  private final LinkStore store;
  private final LinkIndex index;
  private final Settings settings;
  private final DiskLedger ledger;
  private final Copies copies;

  private @Nullable Merge merge;
  private long tailSinceMillis;

  /** Merges wait for more runs until then, since links come fast and questions hardly read them. */
  private long burstEndsMillis = Long.MIN_VALUE;

  private record Merge(IndexRunMerger merger, Reservation room) {}

  /**
   * When new links are indexed, and how.
   *
   * @param seed a secret for hashing names
   * @param builderBytes the heap that building one run may take
   * @param tailLinks the newest links wait until there are this many, which readers scan meanwhile
   * @param tailMillis or until they have waited this long
   */
  public record Settings(long seed, long builderBytes, long tailLinks, long tailMillis) {
    public static Settings of(long seed, long builderBytes) {
      // A tiny budget is a test's, whose few links must reach every part of the index.
      return new Settings(
          seed, builderBytes, builderBytes / 512, builderBytes < 1 << 20 ? 500 : 15_000);
    }

    /** How many of the newest links may wait while hardly any question reads them. */
    long unreadTailLinks() {
      return 4 * tailLinks;
    }
  }

  /** What other replicas supply. Any thread may ask. */
  public interface Copies {
    /** Whether another replica does all the building and merging for this one. */
    default boolean suffice() {
      return false;
    }

    /** The spans whose runs are about to be copied. */
    default List<PositionRange> expected() {
      return List.of();
    }
  }

  /** Works on {@code loop} until the index is closed. It waits while the disk has no room. */
  public Indexer(
      EventLoop loop,
      LinkStore store,
      LinkIndex index,
      Settings settings,
      DiskLedger ledger,
      Copies copies) {
    this.copies = copies;
    this.ledger = ledger;
    this.loop = loop;
    this.store = store;
    this.index = index;
    this.settings = settings;
    tailSinceMillis = loop.nowMillis();
    loop.execute(this::step);
  }

  private void step() {
    long pauseMillis = 0;
    try {
      if (index.isClosed()) {
        endMerge();
        return;
      }
      // A purge waits for an obsolete merge's temporary file, so that must be deleted even if
      // building fails.
      if (merge != null && merge.merger().isObsolete()) {
        endMerge();
      }
      boolean built = !copies.suffice() && build();
      boolean merged = (merge != null || !copies.suffice()) && merge(built);
      pauseMillis = built || merged ? 0 : IDLE_MILLIS;
    } catch (LinkIndex.Superseded | MissingLinksException _) {
      pauseMillis = IDLE_MILLIS;
    } catch (IOException failure) {
      if (!index.isClosed()) {
        LOG.warn("The index falls behind, and will try again: {}", failure.toString());
      }
      pauseMillis = RETRY_MILLIS;
    }
    loop.after(pauseMillis, this::step);
  }

  /** Builds one run within one step, so that the node's replicas never hold two builders. */
  private boolean build() throws IOException {
    int purgedThrough = index.purgedThrough();
    PositionRange span = nextSpan().orElse(null);
    if (span == null) {
      return false;
    }
    try (var _ = reserve(Math.min(settings.builderBytes(), span.length() * MAX_BYTES_PER_LINK))) {
      writeRun(span, purgedThrough);
    }
    return true;
  }

  private void writeRun(PositionRange span, int purgedThrough) throws IOException {
    var builder =
        new IndexRunBuilder(settings.seed(), index.nextSerial(), span.from(), purgedThrough);
    long heapBytes = settings.builderBytes();
    for (long at = span.from(); at < span.to() && !builder.isFull(heapBytes); ) {
      builder.add(store.read(new PositionRange(at, span.to()), READ_LINKS), span.to(), heapBytes);
      at = builder.run().span().to();
    }
    try (RunDraft draft = index.startDraft(builder.run())) {
      builder.writeTo(draft);
      index.publish(draft);
    }
  }

  /** What readers must scan comes first, and then what only outdated runs cover. */
  private Optional<PositionRange> nextSpan() {
    long end = store.end();
    List<IndexRun> runs = index.runs();
    long indexedEnd =
        Math.min(end, runs.stream().mapToLong(run -> run.span().to()).max().orElse(0));
    var wanted = new ArrayList<PositionRange>();
    if (indexedEnd == end) {
      tailSinceMillis = loop.nowMillis();
    } else if (isLongEnough(end - indexedEnd)
        || loop.nowMillis() - tailSinceMillis >= settings.tailMillis()) {
      tailSinceMillis = loop.nowMillis();
      boolean isBurst = end - indexedEnd >= settings.unreadTailLinks() && !isRead(end - indexedEnd);
      burstEndsMillis = tailSinceMillis + (isBurst ? settings.tailMillis() : 0);
      wanted.add(new PositionRange(indexedEnd, end));
    }
    wanted.addAll(LinkIndex.holes(runs, indexedEnd));
    wanted.addAll(
        LinkIndex.holes(runs.stream().filter(run -> !run.isOutdated()).toList(), indexedEnd));
    List<PositionRange> gaps =
        Stream.concat(store.gaps().stream(), copies.expected().stream())
            .sorted(Comparator.comparingLong(PositionRange::from))
            .toList();
    return wanted.stream().flatMap(span -> firstStoredPart(span, gaps).stream()).findFirst();
  }

  /** A longer first run spares its links a merge, so the newest links wait longer if unread. */
  private boolean isLongEnough(long tailLinks) {
    return tailLinks >= settings.unreadTailLinks()
        || (tailLinks >= settings.tailLinks() && isRead(tailLinks));
  }

  /** Whether questions have spent as much on the newest links as a merge would: two scans. */
  private boolean isRead(long tailLinks) {
    return index.unindexedChunks().linksRead() >= 2 * tailLinks;
  }

  private static Optional<PositionRange> firstStoredPart(
      PositionRange span, List<PositionRange> gaps) {
    long from = span.from();
    long to = span.to();
    for (PositionRange gap : gaps) {
      if (gap.contains(from)) {
        from = gap.to();
      } else if (gap.from() > from) {
        to = Math.min(to, gap.from());
      }
    }
    return from < to
        ? Optional.of(new PositionRange(from, Math.min(to, from + MergePolicy.MAX_POSITIONS)))
        : Optional.empty();
  }

  /** While there is a backlog, runs are merged as widely as possible, which is less work in all. */
  private boolean merge(boolean justBuilt) throws IOException {
    if (merge == null) {
      long links = store.segments().stream().mapToLong(SegmentInfo::links).sum();
      List<IndexRun> inputs =
          MergePolicy.next(
              current(index.runs()), store.closedEnd(), links, loop.nowMillis() < burstEndsMillis);
      if (inputs.isEmpty() || (justBuilt && inputs.size() < MergePolicy.MAX_INPUTS)) {
        return false;
      }
      long bytes = 0;
      for (IndexRun input : inputs) {
        bytes += index.fileBytes(input);
      }
      Reservation room = reserve(bytes);
      try {
        merge = new Merge(new IndexRunMerger(index, inputs), room);
      } catch (IOException failure) {
        room.close();
        throw failure;
      }
    }
    boolean ended = true;
    try {
      ended = merge.merger().step();
      merge.room().noteWritten(merge.merger().writtenBytes());
    } finally {
      if (ended) {
        endMerge();
      }
    }
    return true;
  }

  private void endMerge() throws IOException {
    Merge ended = merge;
    merge = null;
    if (ended != null) {
      ended.room().close();
      ended.merger().close();
    }
  }

  private List<IndexRun> current(List<IndexRun> runs) {
    return runs.stream()
        .filter(run -> !run.isOutdated() && !index.isObsolete(run) && !index.isDoubtful(run))
        .toList();
  }

  private Reservation reserve(long bytes) throws IOException {
    return ledger
        .tryReserve(Priority.BACKGROUND, bytes)
        .orElseThrow(() -> new IOException("the disk is nearly full"));
  }
}
