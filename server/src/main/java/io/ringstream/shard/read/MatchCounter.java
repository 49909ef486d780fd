package io.ringstream.shard.read;

import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the links that a predicate matches, among those that a {@link LinkSampler} shows it. */
final class MatchCounter {
  private final LinkPredicate predicate;
  private final @Nullable LinkPredicate holds;
  private final MatchTally earlier;
  private final @Nullable SenderCounter senders;
  private final boolean endsAtFirstMatch;
  private long matching;
  private long others;
  private long held;

  MatchCounter(CountMatches request) {
    this.predicate = LinkPredicate.of(request.formula());
    this.holds = request.held() == null ? null : LinkPredicate.of(request.held());
    this.earlier = request.earlier();
    this.endsAtFirstMatch = request.only() == CountMatches.Only.FIRST_MATCH;
    Long retentionStart = request.retentionStartSecond();
    this.senders = retentionStart == null ? null : new SenderCounter(retentionStart);
  }

  List<LinkPredicate> predicates() {
    return holds == null ? List.of(predicate) : List.of(predicate, holds);
  }

  void count(ReadFilter.Filtered filtered) {
    BitSet rows = predicate.matchesAmong(filtered.chunk(), filtered.rows());
    if (holds != null && !rows.isEmpty()) {
      int matched = rows.cardinality();
      rows.andNot(holds.matchesAmong(filtered.chunk(), rows));
      held += matched - rows.cardinality();
    }
    others += filtered.rows().cardinality() - rows.cardinality();
    matching += rows.cardinality();
    if (senders != null) {
      senders.count(filtered.chunk(), filtered.rows(), rows);
    }
  }

  /** Counts links that surely survive and surely do not match. */
  void countUnread(int links) {
    others += links;
  }

  boolean hasFoundEnough() {
    return endsAtFirstMatch && matching > 0;
  }

  CountedMatches result(long positionsRead) {
    return new CountedMatches(
        new MatchTally(
            earlier.from(),
            earlier.to(),
            positionsRead,
            earlier.matching() + matching,
            earlier.others() + others,
            earlier.held() + held),
        senders == null ? List.of() : senders.result());
  }
}
