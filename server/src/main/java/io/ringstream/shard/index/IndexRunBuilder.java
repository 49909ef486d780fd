package io.ringstream.shard.index;

import io.ringstream.model.SplitChunk;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Inverts consecutive chunks in memory, to be written as one run. */
final class IndexRunBuilder {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final Layer main;
  private final Layer late;
  private long lateBeforeMillis = Long.MIN_VALUE;

  /** Covers the positions so far, and says in which bucket each lies. */
  private IndexRun run;

  IndexRunBuilder(long seed, long serial, long from, int purgedThrough) {
    main = new Layer(seed);
    late = new Layer(seed);
    run =
        new IndexRun(
            serial,
            new PositionRange(from, from),
            purgedThrough,
            Long.MAX_VALUE,
            Long.MIN_VALUE,
            IndexRun.Layout.NO_LATE_LINKS);
  }

  IndexRun run() {
    return run;
  }

  boolean isFull(long heapBytes) {
    return run.span().length() > 0
        && main.postings.heapBytes() + late.postings.heapBytes() >= heapBytes;
  }

  /** Adds the chunks from the run's next position on, up to {@code end} or until it is full. */
  void add(List<StoredChunk> chunks, long end, long heapBytes) {
    if (run.earliestMillis() > run.latestMillis()) {
      lateBeforeMillis = lateBeforeMillis(chunks);
    }
    for (StoredChunk chunk : chunks) {
      if (!isFull(heapBytes)) {
        add(chunk, new PositionRange(run.span().to(), Math.min(end, chunk.to())));
      }
    }
  }

  /** Nothing may be added afterwards. */
  void writeTo(RunDraft draft) throws IOException {
    var stretches = List.of(new LinkCounts.Stretch(run.span(), lateBeforeMillis));
    for (IndexLayer layer : run.layers()) {
      var links = new LinkCounts(stretches, Arrays.copyOf(of(layer).counts, run.buckets()));
      try (IndexRunWriter writer = draft.startFile(layer, links)) {
        of(layer).postings.writeTo(writer);
        writer.finish();
      }
    }
  }

  private Layer of(IndexLayer layer) {
    return layer == IndexLayer.MAIN ? main : late;
  }

  /** Whole hours let the stretches of many runs be stored as one, once those are merged. */
  static long lateBeforeMillis(List<StoredChunk> first) {
    long[] times =
        first.stream()
            .filter(chunk -> chunk.links() > 0)
            .mapToLong(chunk -> chunk.parts().getFirst().chunk().earliestMillis())
            .sorted()
            .toArray();
    if (times.length == 0) {
      return Long.MIN_VALUE;
    }
    long millis = times[times.length / 2] - SplitChunk.LATE_MILLIS;
    return millis - Math.floorMod(millis, HOUR_MILLIS);
  }

  private void add(StoredChunk stored, PositionRange span) {
    long earliest = run.earliestMillis();
    long latest = run.latestMillis();
    for (StoredChunk part : stored.parts()) {
      earliest = Math.min(earliest, part.chunk().earliestMillis());
      latest = Math.max(latest, part.chunk().latestMillis());
      var rows = new LayerRows(part, span, lateBeforeMillis);
      main.add(rows, IndexLayer.MAIN, span);
      late.add(rows, IndexLayer.LATE, span);
    }
    run =
        new IndexRun(
            run.serial(),
            new PositionRange(run.span().from(), span.to()),
            run.purgedThrough(),
            earliest,
            latest,
            late.postings.isEmpty()
                ? IndexRun.Layout.NO_LATE_LINKS
                : IndexRun.Layout.LATE_LINKS_APART);
  }

  private final class Layer {
    final Postings postings;
    char[] counts = new char[0];

    Layer(long seed) {
      postings = new Postings(seed);
    }

    void add(LayerRows rows, IndexLayer layer, PositionRange span) {
      BitSet own = rows.of(layer);
      if (!own.isEmpty()) {
        int buckets = run.bucketOf(span.to() - 1) + 1;
        counts = buckets <= counts.length ? counts : Arrays.copyOf(counts, 2 * buckets);
        rows.count(own, run, counts);
        postings.add(rows.chunk(), rows.positions(), own, run);
      }
    }
  }
}
