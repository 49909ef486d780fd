package io.ringstream.home;

import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.StageAssignment;

/**
 * The history of one generation that a round belongs to. A new ring epoch and a new head both feed
 * links again that had been fed, and their names may then get other records. So what a round has
 * left in memory holds only for its own origin, unless its era retired under that origin.
 *
 * @param headTerm the term in which the head took over. A new host for a stage undoes no round.
 */
record RoundOrigin(long ringEpoch, long headTerm) {
  static final RoundOrigin NONE = new RoundOrigin(0, 0);

  static RoundOrigin of(ForestGeneration generation) {
    return new RoundOrigin(generation.ringEpoch(), generation.ring().head().term());
  }

  static RoundOrigin of(WindowFeeder.Context round) {
    return new RoundOrigin(
        round.ringEpoch().ringEpoch(), StageAssignment.termOf(Attempt.numberOf(round.attempt())));
  }

  boolean isAfter(RoundOrigin other) {
    return ringEpoch == other.ringEpoch ? headTerm > other.headTerm : ringEpoch > other.ringEpoch;
  }
}
