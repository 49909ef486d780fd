package io.ringstream.shard.read;

import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ViewScope;
import io.ringstream.model.Chunk;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.predicate.eval.RangeMatch;
import io.ringstream.shard.store.StoredChunk;
import java.util.BitSet;
import java.util.List;

/** Selects the links of a view's generation, and counts those of which a job changes the choice. */
final class ViewFilter {
  private final Formula formula;
  private final LinkPredicate predicate;
  private final List<Integer> awaitedJobs;

  /** A tagging has passed a cut. The links that the cut drops are read without that tag. */
  private final boolean lacksTags;

  ViewFilter(ForestGeneration generation) {
    ViewScope scope = generation.scope();
    this.formula = scope.selection().formula();
    this.predicate = LinkPredicate.of(formula);
    this.awaitedJobs = scope.awaitedJobs();
    this.lacksTags = predicate.readsTags() && scope.taggingsThrough() > generation.jobsThrough();
  }

  LinkPredicate predicate() {
    return predicate;
  }

  Formula formula() {
    return formula;
  }

  boolean excludes(StoredChunk stored) {
    return predicate.over(stored.chunk().earliestMillis(), stored.chunk().latestMillis())
        == RangeMatch.NONE;
  }

  /** How many of the view's links that cut drops, at most, if it is an awaited one. */
  int countDropped(int cut, Chunk chunk, BitSet dropped) {
    if (dropped.isEmpty() || !awaitedJobs.contains(cut)) {
      return 0;
    }
    return (lacksTags ? dropped : predicate.matchesAmong(chunk, dropped)).cardinality();
  }

  /** How many links that tagging moves into or out of the view, if it is an awaited one. */
  int countMoved(int tagging, Chunk before, Chunk after, BitSet tagged) {
    if (tagged.isEmpty() || !awaitedJobs.contains(tagging)) {
      return 0;
    }
    BitSet moved = predicate.matchesAmong(before, tagged);
    moved.xor(predicate.matchesAmong(after, tagged));
    return moved.cardinality();
  }
}
