package io.ringstream.shard.index;

import io.ringstream.model.StringDictionary;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The spans in which a link may name a member of each of some sets of names, in ascending order. It
 * keeps no file open between calls, and each call does a bounded amount of work.
 */
public final class CandidatePositionSpans {
  private static final int NAMES_PER_CALL = 128;

  /** Testing more names against each unindexed chunk would cost as much as reading it. */
  private static final int MAX_TESTED_NAMES = 512;

  private final LinkIndex index;
  private final List<NameHashSet> sets;
  private final List<int[]> sorted;
  private final Predicate<IndexRun> mayMatch;

  private @Nullable IndexRun run;

  /** The buckets of that run which the sets before {@link #set} all have. */
  private BitSet common = new BitSet();

  private BitSet ofSet = new BitSet();

  private int set;
  private int nextName;

  /** Runs of which {@code mayMatch} is false are skipped unread. */
  public CandidatePositionSpans(
      LinkIndex index, List<NameHashSet> sets, Predicate<IndexRun> mayMatch) {
    this.index = index;
    this.sets = sets.stream().sorted(Comparator.comparingInt(NameHashSet::size)).toList();
    this.sorted = this.sets.stream().map(NameHashSet::sorted).toList();
    this.mayMatch = mayMatch;
  }

  /** The first few spans of one run in which a link names that name. */
  public static List<PositionRange> firstSpans(
      IndexRun run, IndexRunCursor cursor, byte[] name, int limit) throws IOException {
    var spans = new ArrayList<PositionRange>();
    for (boolean more = cursor.seek(name);
        more && cursor.compareKeyTo(name, 0, name.length) == 0;
        more = spans.size() < limit && cursor.next()) {
      for (int bucket; spans.size() < limit && (bucket = cursor.nextBucket()) >= 0; ) {
        spans.add(run.positionsOf(bucket, bucket + 1));
      }
    }
    return spans;
  }

  /**
   * The next span to read. No matching link lies between {@code position} and its start. It is
   * empty if this call found none; then call again from its end.
   */
  public PositionRange next(long position) {
    IndexRun current = run;
    if (current == null || !current.span().contains(position)) {
      LinkIndex.Source source = index.sourceAt(position);
      current = source.run();
      if (current == null) {
        return canSkipUnindexed()
            ? index.unindexedChunks().firstCandidate(source.span(), sets.getFirst().hashes())
            : source.span();
      }
      begin(current);
    }
    if (set < sets.size() && !common.isEmpty()) {
      if (!index.read(current, this::lookUpSome)) {
        run = null;
      }
      return new PositionRange(position, position);
    }
    int first = common.nextSetBit(current.bucketOf(position));
    if (first < 0) {
      return new PositionRange(current.span().to(), current.span().to());
    }
    PositionRange span = current.positionsOf(first, common.nextClearBit(first));
    return new PositionRange(Math.max(position, span.from()), span.to());
  }

  /** Where some of the spans start that {@link #next} will give, as far as it already knows. */
  public long[] startsIn(PositionRange span, int limit) {
    IndexRun current = run;
    if (current == null || set < sets.size() || !current.span().contains(span.from())) {
      return new long[0];
    }
    return IntStream.iterate(
            common.nextSetBit(current.bucketOf(span.from())),
            bucket -> bucket >= 0,
            bucket -> common.nextSetBit(common.nextClearBit(bucket)))
        .limit(limit)
        .mapToLong(bucket -> current.positionsOf(bucket, bucket + 1).from())
        .takeWhile(start -> start < span.to())
        .toArray();
  }

  /** Tells of a chunk that has been read, so that later scans may skip it until it is indexed. */
  public void noteRead(PositionRange chunk, StringDictionary names) {
    IndexRun current = run;
    if ((current != null && current.span().covers(chunk))
        || index.sourceAt(chunk.to() - 1).run() != null) {
      return;
    }
    index.unindexedChunks().countRead(chunk);
    if (canSkipUnindexed()) {
      index.unindexedChunks().note(chunk, () -> sets.getFirst().hashesOf(names));
    }
  }

  private boolean canSkipUnindexed() {
    return !sets.isEmpty() && sets.getFirst().size() <= MAX_TESTED_NAMES;
  }

  private void begin(IndexRun next) {
    run = next;
    common = new BitSet();
    common.set(0, mayMatch.test(next) ? next.buckets() : 0);
    ofSet = new BitSet();
    set = 0;
    nextName = 0;
  }

  private void lookUpSome(IndexRunCursor cursor) throws IOException {
    NameHashSet names = sets.get(set);
    int[] order = sorted.get(set);
    for (int end = Math.min(order.length, nextName + NAMES_PER_CALL); nextName < end; nextName++) {
      int from = names.start(order[nextName]);
      int to = names.end(order[nextName]);
      boolean more = cursor.seek(names.bytes(), from, to);
      while (more && cursor.compareKeyTo(names.bytes(), from, to) == 0) {
        for (int bucket; (bucket = cursor.nextBucket()) != IndexRunCursor.NO_BUCKET; ) {
          ofSet.set(bucket);
        }
        more = cursor.next();
      }
    }
    if (nextName == order.length) {
      common.and(ofSet);
      ofSet = new BitSet();
      set++;
      nextName = 0;
    }
  }
}
