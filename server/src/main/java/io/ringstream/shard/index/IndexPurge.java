package io.ringstream.shard.index;

import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Takes the dropped links out of one obsolete run, in short steps, while the run serves readers. It
 * first counts the links that the purged segments still have in each bucket, and then filters only
 * the files whose counts differ. So it needs no record of what was dropped, even after a crash. If
 * it has a whole one, it patches the files instead, which is far quicker.
 */
public final class IndexPurge implements AutoCloseable {
  private static final int COMPARED_PER_STEP = 1_024;

  private final Context context;
  private final LinkIndex index;
  private final IndexRun run;
  private final DroppedLinks dropped;
  private final List<Layer> counted = new ArrayList<>();
  private final Queue<Layer> layersLeft = new ArrayDeque<>();

  /** The buckets whose links must be counted in the segments, of those before {@link #compared}. */
  private final BitSet toCount = new BitSet();

  private int compared;
  private @Nullable ChangedBuckets changed;
  private @Nullable StretchScan counting;
  private @Nullable Filtering filtering;
  private long writtenBytes;

  /**
   * What the purge of a replica's runs works with.
   *
   * @param seed a secret for hashing names
   * @param heapBytes for sorting keys
   */
  public record Context(
      LinkStore store, LinkIndex index, DiskLedger ledger, long seed, long heapBytes) {}

  private record Layer(IndexLayer name, LinkCounts before, LinkCounts survivors) {
    boolean isUnchanged() {
      return Arrays.equals(before.perBucket(), survivors.perBucket());
    }

    boolean isIndexedAgain() {
      return !isUnchanged() && !IndexFileFilter.isWorthKeeping(before, survivors);
    }
  }

  private record Filtering(IndexFileRewrite filter, RunDraft draft, Reservation room) {}

  private IndexPurge(Context context, IndexRun run, DroppedLinks dropped) {
    this.dropped = dropped;
    this.context = context;
    this.index = context.index();
    this.run = run;
  }

  /**
   * The purge of the oldest run that {@link LinkIndex#purge} has made obsolete, and for which no
   * copy is awaited.
   */
  public static Optional<IndexPurge> next(Context context, DroppedLinks dropped) {
    return context.index().runs().stream()
        .filter(context.index()::isObsolete)
        .filter(run -> !context.index().awaitedCopies().contains(run))
        .findFirst()
        .map(run -> new IndexPurge(context, run, dropped));
  }

  /** The size of the files that have replaced the run's. */
  public long writtenBytes() {
    return writtenBytes;
  }

  /**
   * Does some more of the work. True once the run holds no dropped name, or is left to the {@link
   * AwaitedCopies}. A run that cannot be filtered, for damage, a gap or a full disk, is deleted.
   */
  public boolean step() {
    try {
      if (counting == null) {
        counting = startCounting();
      } else if (changed != null) {
        compareSome(changed);
      } else if (!counting.isDone()) {
        countSome(counting);
      } else if (filtering != null) {
        filterSome(filtering);
      } else if (isCheaperToCopy() && index.awaitedCopies().await(run)) {
        return true;
      } else if (!layersLeft.isEmpty()) {
        startFilter(layersLeft.remove());
      } else {
        index.notePurged(run);
        return true;
      }
      return false;
    } catch (IOException | MissingLinksException failure) {
      index.discard(run, failure);
      return true;
    }
  }

  /** Leaves no temporary file behind. */
  @Override
  public void close() {
    Filtering ended = filtering;
    filtering = null;
    if (ended != null) {
      ended.room().close();
      try {
        ended.filter().close();
        ended.draft().close();
      } catch (IOException failure) {
        throw new UncheckedIOException("Cannot close a file of the index", failure);
      }
    }
  }

  private StretchScan startCounting() throws IOException {
    for (IndexLayer layer : run.layers().reversed()) {
      LinkCounts before = index.counts(run, layer);
      layersLeft.add(new Layer(layer, before, before.withoutLinks()));
    }
    List<LinkCounts.Stretch> stretches = layersLeft.element().before().stretches();
    boolean onlyLate =
        run.layout() == IndexRun.Layout.LATE_LINKS_APART && !mayLoseLinksOnTime(stretches);
    layersLeft.removeIf(layer -> onlyLate && layer.name() == IndexLayer.MAIN);
    counted.addAll(layersLeft);
    if (onlyLate) {
      toCount.set(0, run.buckets());
    } else {
      changed = new ChangedBuckets(index, run);
    }
    return new StretchScan(context.store(), stretches, onlyLate);
  }

  /** The segments' summaries have both layers' links together, which settles most buckets. */
  private void compareSome(ChangedBuckets buckets) {
    int end = Math.min(run.buckets(), compared + COMPARED_PER_STEP);
    buckets.in(run.positionsOf(compared, end), context.store()).forEach(toCount::set);
    compared = end;
    changed = end < run.buckets() ? buckets : null;
  }

  private void countSome(StretchScan scan) {
    scan.readPageIn(run, toCount, this::count);
    for (int bucket = 0; scan.isDone() && bucket < run.buckets(); bucket++) {
      for (Layer layer : layersLeft) {
        if (!toCount.get(bucket)) {
          layer.survivors().perBucket()[bucket] = layer.before().perBucket()[bucket];
        }
      }
    }
  }

  private boolean mayLoseLinksOnTime(List<LinkCounts.Stretch> stretches) {
    long fromMillis =
        stretches.stream().mapToLong(LinkCounts.Stretch::lateBeforeMillis).min().orElseThrow();
    return index.mayHaveDroppedFrom(
        run, Math.clamp(fromMillis, run.earliestMillis(), run.latestMillis()));
  }

  private boolean isCheaperToCopy() {
    return layersLeft.stream()
        .anyMatch(layer -> layer.name() == IndexLayer.MAIN && layer.isIndexedAgain());
  }

  private void count(LayerRows rows) {
    layersLeft.forEach(
        layer -> rows.count(rows.of(layer.name()), run, layer.survivors().perBucket()));
  }

  private void startFilter(Layer layer) throws IOException {
    if (layer.isUnchanged()) {
      return;
    }
    // The scratch files take at most about as much room as the new file.
    long bytes = 2 * Files.size(index.fileOf(run, layer.name()));
    RunDraft draft = index.startDraft(run.withPurgedThrough(index.purgedThrough()));
    Optional<Reservation> room = context.ledger().tryReserve(Priority.PURGE, bytes);
    if (room.isEmpty()) {
      draft.close();
      throw new IOException("the disk has no room to filter it");
    }
    try {
      filtering = new Filtering(rewriteOf(layer, draft), draft, room.get());
    } catch (IOException failure) {
      room.get().close();
      draft.close();
      throw failure;
    }
  }

  private IndexFileRewrite rewriteOf(Layer layer, RunDraft draft) throws IOException {
    if (knowsAllDroppedLinks()) {
      IndexRunFile old = index.open(run, layer.name());
      if (old.height() > 1) {
        return new IndexFilePatch(
            context.store(), old, draft, layer.name(), layer.survivors(), dropped);
      }
      old.close();
    }
    return new IndexFileFilter(context, draft, layer.name(), layer.before(), layer.survivors());
  }

  /** Whether every bucket has lost exactly the links that this purge has seen go. */
  private boolean knowsAllDroppedLinks() {
    int[] unexplained = new int[run.buckets()];
    dropped.in(run.span()).keySet().forEach(position -> unexplained[run.bucketOf(position)]--);
    for (Layer layer : counted) {
      for (int bucket = 0; bucket < unexplained.length; bucket++) {
        unexplained[bucket] +=
            layer.before().perBucket()[bucket] - layer.survivors().perBucket()[bucket];
      }
    }
    return Arrays.stream(unexplained).allMatch(links -> links == 0);
  }

  private void filterSome(Filtering now) throws IOException {
    boolean isDone = now.filter().step();
    now.room().noteWritten(now.filter().writtenBytes());
    if (isDone) {
      index.replaceFiles(run, now.draft());
      writtenBytes += now.filter().writtenBytes();
      close();
    }
  }
}
