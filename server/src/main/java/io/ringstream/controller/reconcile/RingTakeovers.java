package io.ringstream.controller.reconcile;

import io.ringstream.controller.protocol.ControllerMessages.EraReport;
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
    return liveness.isSilentFor(role.host(), NodeLiveness.QUIET_MILLIS);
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

  /** Moves roles whose hosts still work: the stages in one term, and the head in the next. */
  void handOver(
      NextControllerState pendingState,
      ForestGeneration generation,
      Predicate<StageAssignment> leaves,
      String why) {
    boolean stagesGoFirst = generation.ring().stages().stream().anyMatch(leaves);
    begin(
        pendingState,
        generation,
        !stagesGoFirst && leaves.test(generation.ring().head()),
        leaves,
        why);
  }

  void moveHead(NextControllerState pendingState, ForestGeneration generation, String why) {
    begin(pendingState, generation, true, _ -> false, why);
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
    boolean headIsLost = isLost.test(generation.ring().head());
    return !(headIsLost && generation.ring().stages().stream().anyMatch(isLost))
        && begin(pendingState, generation, headIsLost, isLost, why);
  }

  private boolean begin(
      NextControllerState pendingState,
      ForestGeneration old,
      boolean headLeaves,
      Predicate<StageAssignment> stageLeaves,
      String why) {
    ClusterMetadata metadata = pendingState.metadata();
    if (metadata.featureLevel() < FeatureLevels.THIRD
        || recentTerms(old.ringEpochId()) >= MAX_RECENT_TERMS) {
      return false;
    }
    ForestGeneration raised = old.with(old.ring().inTerm(old.ring().term() + 1));
    Optional<ForestGeneration> next =
        headLeaves ? withNewHead(metadata, raised) : withNewHosts(metadata, raised, stageLeaves);
    next.ifPresent(
        generation -> {
          RingAssignment ring = generation.ring();
          LOG.info(
              "Generation {} begins term {} of ring epoch {}, with its head on node {} and its stages on nodes {}: {}",
              generation.id(),
              ring.term(),
              generation.ringEpoch(),
              generation.head(),
              ring.stages().stream().map(StageAssignment::host).toList(),
              why);
          recent.add(new Term(old.ringEpochId(), clock.getAsLong()));
          pendingState.revise(metadata.with(generation));
        });
    return next.isPresent();
  }

  private Optional<ForestGeneration> withNewHead(ClusterMetadata metadata, ForestGeneration next) {
    return StagePlacer.head(metadata, liveness, next)
        .filter(head -> !isSilent(head))
        .map(head -> next.with(next.ring().withHead(head.inTerm(next.ring().term()))));
  }

  private Optional<ForestGeneration> withNewHosts(
      ClusterMetadata metadata, ForestGeneration raised, Predicate<StageAssignment> leaves) {
    EraReport report = ringProgress.eras(raised);
    ForestGeneration next = raised;
    for (int stage : raised.ring().stageNumbers().toArray()) {
      if (leaves.test(raised.ring().assignment(stage))) {
        Optional<StageAssignment> host =
            StagePlacer.host(metadata.with(next), liveness, next, stage)
                .filter(it -> !isSilent(it));
        if (host.isEmpty() || stage < report.firstLoggedStage()) {
          return Optional.empty();
        }
        next = next.with(next.ring().with(stage, host.get().inTerm(next.ring().term())));
      }
    }
    return Optional.of(next);
  }

  private long recentTerms(RingEpochId ringEpoch) {
    recent.removeIf(term -> clock.getAsLong() - term.beganMillis() >= RECENT_MILLIS);
    return recent.stream().filter(it -> it.ringEpoch().equals(ringEpoch)).count();
  }
}
