package io.ringstream.shard.scan;

import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.predicate.eval.RangeMatch;
import io.ringstream.shard.index.IndexRun;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.read.PairFilter;
import io.ringstream.shard.read.WatermarkLinkReader;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.Scope;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The links in a request's scope, on this replica. */
record ScopedLinkSource(
    WatermarkLinkReader reader, Scope scope, @Nullable LinkPredicate where, long stepsPerLink) {
  /** How much of a predicate's work is done before the loop goes on to other requests. */
  private static final long STEPS_PER_TURN = 500_000;

  /** The rows that pass, of those before the position {@code end}. */
  record Slice(@Nullable Rows rows, long end) {}

  static ScopedLinkSource open(WatermarkLinkReader.Factory readers, Scope scope) {
    return new ScopedLinkSource(
        readers.open(scope.shard(), scope.watermark(), scope.metadataVersion()),
        scope,
        scope.where() == null ? null : LinkPredicate.of(scope.where()),
        scope.where() == null ? 1 : Math.max(1, LinkPredicate.stepsPerLink(scope.where())));
  }

  NameHashSet table(List<String> names) {
    return NameHashSet.of(reader.seed(), names);
  }

  /** Returns true if every name in the run is certain to have a link in the scope. */
  boolean includesAllOf(IndexRun run) {
    return where == null
        && run.span().to() <= scope.end()
        && reader.keepsAll(scope.muted())
        && !reader.index().isDoubtful(run);
  }

  /** Returns false if the filter rules out every link with a time in that range. */
  boolean mayMatch(long earliestMillis, long latestMillis) {
    return earliestMillis <= latestMillis
        && (where == null || where.over(earliestMillis, latestMillis) != RangeMatch.NONE);
  }

  /** How many links the predicate may be tried on in one turn. */
  int linksPerTurn() {
    return Math.toIntExact(Math.max(1, STEPS_PER_TURN / stepsPerLink));
  }

  /** Empty if the counts in that file may not hold in the scope. */
  Optional<PairFilter> pairFilter(IndexRun file) {
    return reader.pairFilter(file, scope.muted(), Stream.ofNullable(where).toList());
  }

  /**
   * The links of a chunk that are in the span and the scope, as far as one turn gets. Those that
   * {@code times} rules out may be left out.
   */
  Slice slice(StoredChunk stored, PositionRange span, TimeFilter times) {
    if (stored.links() == 0 || !mayWant(stored, times)) {
      return new Slice(null, stored.to());
    }
    // One late link widens a chunk's times by days, and can be unpacked without the others.
    List<StoredChunk> parts = stored.parts().stream().filter(part -> mayWant(part, times)).toList();
    if (parts.isEmpty()) {
      return new Slice(null, stored.to());
    }
    return slice(parts.size() == 1 ? parts.getFirst() : stored, span);
  }

  /** The links of a chunk that are in the span and the scope, as far as one turn gets. */
  Slice slice(StoredChunk stored, PositionRange span) {
    if (stored.links() == 0 || !mayWant(stored, TimeFilter.ANY_TIME)) {
      return new Slice(null, stored.to());
    }
    Rows rows = reader.rows(stored, span, scope.muted(), Stream.ofNullable(where).toList());
    if (where != null) {
      rows.rows().and(where.matchesAmong(rows.chunk(), rows.rows()));
    }
    return new Slice(rows, rows.end());
  }

  private boolean mayWant(StoredChunk stored, TimeFilter times) {
    long earliestMillis = stored.chunk().earliestMillis();
    long latestMillis = stored.chunk().latestMillis();
    return mayMatch(earliestMillis, latestMillis) && times.mayWant(earliestMillis, latestMillis);
  }
}
