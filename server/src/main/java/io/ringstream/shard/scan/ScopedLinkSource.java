package io.ringstream.shard.scan;

import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.predicate.eval.RangeMatch;
import io.ringstream.shard.index.IndexRun;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.read.WatermarkLinkReader;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.Scope;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The links in a request's scope, on this replica. */
record ScopedLinkSource(WatermarkLinkReader reader, Scope scope, @Nullable LinkPredicate where) {
  static ScopedLinkSource open(WatermarkLinkReader.Factory readers, Scope scope) {
    return new ScopedLinkSource(
        readers.open(scope.shard(), scope.watermark(), scope.metadataVersion()),
        scope,
        scope.where() == null ? null : LinkPredicate.of(scope.where()));
  }

  NameHashSet table(List<String> names) {
    return NameHashSet.of(reader.seed(), names);
  }

  /** Returns true if every name in the run is certain to have a link in the scope. */
  boolean includesAllOf(IndexRun run) {
    return where == null && run.span().to() <= scope.end() && reader.keepsAll(scope.muted());
  }

  /** Returns false if the filter rules out every link with a time in that range. */
  boolean mayMatch(long earliestMillis, long latestMillis) {
    return earliestMillis <= latestMillis
        && (where == null || where.over(earliestMillis, latestMillis) != RangeMatch.NONE);
  }

  /** The links of a chunk that are in the span and the scope, or null if it plainly has none. */
  @Nullable Rows rows(StoredChunk stored, PositionRange span) {
    if (stored.links() == 0
        || !mayMatch(stored.chunk().earliestMillis(), stored.chunk().latestMillis())) {
      return null;
    }
    Rows rows = reader.rows(stored, span, scope.muted());
    if (where != null) {
      rows.rows().and(where.matches(rows.chunk()));
    }
    return rows;
  }
}
