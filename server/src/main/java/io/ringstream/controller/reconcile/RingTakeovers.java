package io.ringstream.controller.reconcile;

import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingAssignment;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.platform.codec.FeatureLevels;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a ring's head or its stages' hosts within the ring epoch, by beginning a new term. The
 * head has what the stages need, and the stages have what a head needs, so one term replaces only
 * one of the two. See journal/taking-over-the-ring.md.
 */
final class RingTakeovers {
  private static final Logger LOG = LoggerFactory.getLogger(RingTakeovers.class);

  /** A follower gives up on its leader as soon. A false alarm costs about one round. */
  private static final long SILENT_MILLIS = 800;

  // If this many terms within this time have not cured a ring, it starts again.
  private static final int MAX_RECENT_TERMS = 6;
  private static final long RECENT_MILLIS = 10_000;

  private final NodeLiveness liveness;
  private final HeadReportTracker ringProgress;
  private final LongSupplier clock;
  private final Deque<Term> recent = new ArrayDeque<>();

  private record Term(RingEpochId ringEpoch, long beganMillis) {}

  RingTakeovers(NodeLiveness liveness, HeadReportTracker ringProgress, LongSupplier clock) {
    this.liveness = liveness;
    this.ringProgress = ringProgress;
    this.clock = clock;
  }

  boolean isSilent(StageAssignment role) {
    return liveness.isSilentFor(role.host(), SILENT_MILLIS);
  }

  /** Whether the head is known to have finished the last takeover. */
  boolean isSettled(ForestGeneration generation) {
    return ringProgress.progress(generation).isPresent()
        && ringProgress.eras(generation).settledTerm() == generation.ring().term();
  }

  /** Whether a takeover has just begun, so that the next move should wait for it. */
  boolean isUnderway(ForestGeneration generation) {
    return !isSettled(generation) && recentTerms(generation.ringEpochId()) > 0;
  }

  /**
   * Moves the roles of unfit nodes that still work, where a fit node can take them: the stages in
   * one term, and the head in the next. Returns whether it has begun a term.
   */
  boolean handOver(
      NextControllerState pendingState,
      ForestGeneration generation,
      Predicate<Integer> isUnfit,
      String why) {
    ClusterMetadata metadata = pendingState.metadata();
    Predicate<StageAssignment> isFit = role -> !isUnfit.test(role.host());
    ForestGeneration raised = inNextTerm(generation);
    ForestGeneration next = raised;
    for (int stage : stagesWhere(generation, isFit.negate())) {
      next = withNewHost(metadata, next, stage, isFit).orElse(next);
    }
    if (next.equals(raised) && !isFit.test(generation.ring().head())) {
      next = withNewHead(metadata, raised, isFit).orElse(raised);
    }
    return !next.equals(raised) && begin(pendingState, next, why);
  }

  /**
   * Replaces the roles that are lost, which may be none if only a message is. Returns false, with
   * nothing changed, if that takes a new ring epoch.
   */
  boolean replace(
      NextControllerState pendingState,
      ForestGeneration generation,
      Predicate<StageAssignment> isLost,
      String why) {
    ClusterMetadata metadata = pendingState.metadata();
    List<Integer> lostStages = stagesWhere(generation, isLost);
    Optional<ForestGeneration> next = Optional.of(inNextTerm(generation));
    if (isLost.test(generation.ring().head())) {
      next =
          next.filter(_ -> lostStages.isEmpty())
              .flatMap(it -> withNewHead(metadata, it, _ -> true));
    }
    for (int stage : lostStages) {
      next = next.flatMap(it -> withNewHost(metadata, it, stage, _ -> true));
    }
    return next.isPresent() && begin(pendingState, next.get(), why);
  }

  private boolean begin(NextControllerState pendingState, ForestGeneration next, String why) {
    ClusterMetadata metadata = pendingState.metadata();
    if (metadata.featureLevel() < FeatureLevels.THIRD
        || recentTerms(next.ringEpochId()) >= MAX_RECENT_TERMS) {
      return false;
    }
    LOG.info(
        "Generation {} begins term {} of ring epoch {}, with its head on node {} and its stages on nodes {}: {}",
        next.id(),
        next.ring().term(),
        next.ringEpoch(),
        next.head(),
        next.ring().stages().stream().map(StageAssignment::host).toList(),
        why);
    recent.add(new Term(next.ringEpochId(), clock.getAsLong()));
    pendingState.revise(metadata.with(next));
    return true;
  }

  private static ForestGeneration inNextTerm(ForestGeneration generation) {
    return generation.with(generation.ring().inTerm(generation.ring().term() + 1));
  }

  private static List<Integer> stagesWhere(
      ForestGeneration generation, Predicate<StageAssignment> condition) {
    RingAssignment ring = generation.ring();
    return ring.stageNumbers().filter(it -> condition.test(ring.assignment(it))).boxed().toList();
  }

  private Optional<ForestGeneration> withNewHead(
      ClusterMetadata metadata, ForestGeneration next, Predicate<StageAssignment> isFit) {
    return StagePlacer.head(metadata, liveness, next)
        .filter(head -> isFit.test(head) && !isSilent(head))
        .map(head -> next.with(next.ring().withHead(head.inTerm(next.ring().term()))));
  }

  /** A new controller may not know yet whether the head has the log, and lets it try. */
  private Optional<ForestGeneration> withNewHost(
      ClusterMetadata metadata,
      ForestGeneration next,
      int stage,
      Predicate<StageAssignment> isFit) {
    return StagePlacer.host(metadata.with(next), liveness, next, stage)
        .filter(host -> isFit.test(host) && !isSilent(host))
        .filter(_ -> stage >= ringProgress.eras(next).firstLoggedStage())
        .map(host -> next.with(next.ring().with(stage, host.inTerm(next.ring().term()))));
  }

  private long recentTerms(RingEpochId ringEpoch) {
    recent.removeIf(term -> clock.getAsLong() - term.beganMillis() >= RECENT_MILLIS);
    return recent.stream().filter(it -> it.ringEpoch().equals(ringEpoch)).count();
  }
}
