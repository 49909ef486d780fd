package io.ringstream.controller.reconcile;

import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.ReportRingFailure;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingAssignment;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.platform.rpc.RpcException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each generation's ring running. If it can, {@link RingTakeovers} replaces a lost head or
 * stage. The last resort is a new ring epoch, in which the homes and the stages in memory start
 * again from the last checkpoint, and the shards feed them from there.
 *
 * <p>It also opens each era's stage. {@link EraReconciler} retires and frees it.
 */
public final class RingReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(RingReconciler.class);

  /** A ring that has just needed a slow host would need one again in its next epoch. */
  static final long KEEP_SLOW_HOST_MILLIS = 30_000;

  private final NodeLiveness liveness;
  private final DirectoryReconciler directory;
  private final LongSupplier clock;
  private final EraReconciler eras;
  private final ReplayLog replays;
  private final RingTakeovers takeovers;
  private final MoveBudget moves;
  private long keepSlowHostsUntilMillis = Long.MIN_VALUE;

  public RingReconciler(
      NodeLiveness liveness,
      HeadReportTracker ringProgress,
      DirectoryReconciler directory,
      LongSupplier clock) {
    this.eras = new EraReconciler(liveness, ringProgress, directory, clock);
    this.replays = new ReplayLog(ringProgress, clock);
    this.takeovers = new RingTakeovers(liveness, ringProgress, clock);
    this.moves = new MoveBudget(ringProgress, clock);
    this.clock = clock;
    this.liveness = liveness;
    this.directory = directory;
  }

  public void reconcile(NextControllerState pendingState) {
    moves.refill(pendingState);
    for (ForestGeneration generation : pendingState.metadata().forests().generations()) {
      switch (generation.state()) {
        case DISCARDED -> {}
        case NEW, BUILDING_BASE, COPYING_BASE, AWAITING_RING -> prepare(pendingState, generation);
        case HAS_RING -> keepRunning(pendingState, takeOver(pendingState, generation));
      }
    }
  }

  private void prepare(NextControllerState pendingState, ForestGeneration generation) {
    RingCheckpoint start =
        generation.directory().start(pendingState.metadata().placements().shards().size());
    directory
        .prepare(pendingState, generation.with(generation.directory().withEras()))
        .ifPresent(ready -> layOut(pendingState, ready, start, null));
  }

  /** Returns the generation, in a new term if that takes the ring off a lost or slow node. */
  private ForestGeneration takeOver(NextControllerState pendingState, ForestGeneration generation) {
    ClusterMetadata metadata = pendingState.metadata();
    Predicate<StageAssignment> isLost = isLost(metadata);
    List<StageAssignment> lost = generation.ring().assignments().stream().filter(isLost).toList();
    boolean isNeeded = lost.stream().anyMatch(role -> !isManned(metadata, role));
    if (!lost.isEmpty()) {
      if (isNeeded || moves.allows(generation)) {
        lost.stream().filter(takeovers::isSilent).forEach(role -> liveness.suspect(role.host()));
        if (takeovers.replace(pendingState, generation, isLost, "a node has left the ring")
            && !isNeeded) {
          moves.spend(generation);
        }
      }
    } else if (clock.getAsLong() >= keepSlowHostsUntilMillis && takeovers.isSettled(generation)) {
      handOver(pendingState, generation);
    }
    return pendingState.metadata().forests().generation(generation.id()).orElseThrow();
  }

  /** The reserved nodes change one at a time, and the ring should follow them only once. */
  private void handOver(NextControllerState pendingState, ForestGeneration generation) {
    ClusterMetadata metadata = pendingState.metadata();
    Predicate<Integer> isSlow = metadata.membership()::isSlow;
    Predicate<Integer> isMisplaced = node -> !StagePlacer.suits(metadata, generation, node);
    String why = "a node in the ring is slow or stopping";
    if (!moves.allows(generation) || runsOn(generation, isSlow.and(mustBeLeft(metadata)))) {
      takeovers.handOver(pendingState, generation, isSlow.and(mayLeave(metadata, generation)), why);
    } else if (takeovers.handOver(pendingState, generation, isSlow, why)
        || (!generation.isOfView()
            && metadata.placements().control().isAtRest()
            && takeovers.handOver(
                pendingState, generation, isMisplaced, "the ring belongs on the reserved nodes"))) {
      moves.spend(generation);
    }
  }

  private static boolean runsOn(ForestGeneration generation, Predicate<Integer> among) {
    return generation.ring().assignments().stream().map(StageAssignment::host).anyMatch(among);
  }

  /** Such a node is as good as gone, so no {@link MoveBudget} keeps a ring there. */
  private Predicate<Integer> mustBeLeft(ClusterMetadata metadata) {
    return node ->
        metadata.membership().stopping().contains(node)
            || SlowNodeDetector.isChoked(liveness, node);
  }

  private Predicate<Integer> mayLeave(ClusterMetadata metadata, ForestGeneration generation) {
    return mustBeLeft(metadata).or(_ -> moves.allows(generation));
  }

  private Predicate<StageAssignment> isLost(ClusterMetadata metadata) {
    return role -> !isManned(metadata, role) || takeovers.isSilent(role);
  }

  private void keepRunning(NextControllerState pendingState, ForestGeneration generation) {
    ClusterMetadata metadata = pendingState.metadata();
    replays.observe(generation);
    List<Integer> stopping = metadata.membership().stopping();
    boolean mayLeaveSlowHosts =
        clock.getAsLong() >= keepSlowHostsUntilMillis && !takeovers.isUnderway(generation);
    if (!generation.ring().assignments().stream()
        .allMatch(assignment -> isManned(metadata, assignment))) {
      layOut(
          pendingState,
          generation,
          pendingState.checkpoint(generation),
          "a node has left the ring");
    } else if (mayLeaveSlowHosts
        && hasSlowHost(
            metadata,
            generation,
            isWorthAReplay(metadata, generation).and(mayLeave(metadata, generation)))) {
      if (layOut(
              pendingState,
              generation,
              pendingState.checkpoint(generation),
              "a node in the ring is slow")
          && moves.allows(generation)) {
        moves.spend(generation);
      }
    } else {
      ForestGeneration next = eras.advance(pendingState, generation);
      boolean replayIsShort = eras.isReplayShort(pendingState, generation, next);
      eras.whyRestart(pendingState, next, replayIsShort)
          .or(
              () ->
                  Optional.of("a node in the ring is stopping")
                      .filter(
                          _ ->
                              replayIsShort
                                  && mayLeaveSlowHosts
                                  && hasSlowHost(metadata, next, stopping::contains)))
          .ifPresent(why -> layOut(pendingState, next, pendingState.checkpoint(next), why));
    }
  }

  /**
   * A large cluster's main ring waits for a takeover instead, as long as its slow node works. Among
   * so many nodes another one is soon slow, and no replay would end.
   */
  private Predicate<Integer> isWorthAReplay(ClusterMetadata metadata, ForestGeneration generation) {
    return node ->
        !metadata.membership().stopping().contains(node)
            && (!metadata.isLarge()
                || generation.isOfView()
                || SlowNodeDetector.isChoked(liveness, node));
  }

  public void extend(NextControllerState pendingState, RingEpochId ringEpoch, int stage) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration generation =
        metadata
            .forests()
            .generation(ringEpoch)
            .orElseThrow(() -> Refusal.unavailable("that ring epoch has ended"));
    if (stage == generation.ring().endStage()) {
      StageAssignment assignment =
          StagePlacer.host(metadata, liveness, generation, stage)
              .filter(_ -> generation.ring().stages().size() < generation.maxStages(metadata))
              // A new controller may so far have heard only from a slow node.
              .filter(
                  it ->
                      !metadata.membership().isSlow(it.host())
                          || liveness.hasHeardFromAll(metadata))
              .orElseThrow(() -> Refusal.unavailable("a stage must retire before another opens"));
      if (metadata.membership().isSlow(assignment.host())) {
        keepSlowHostsUntilMillis = clock.getAsLong() + KEEP_SLOW_HOST_MILLIS;
      }
      pendingState.revise(
          metadata.with(generation.with(generation.ring().with(stage, assignment))));
    }
  }

  public void broken(NextControllerState pendingState, ReportRingFailure report) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration generation = metadata.forests().generation(report.ringEpoch()).orElse(null);
    if (generation == null || isOutdated(report, generation.ring())) {
      return;
    }
    int suspect = report.suspect();
    liveness.suspect(suspect);
    String why = "a ring message or a journal was lost at node " + suspect;
    if (report.slowSender() != RpcException.NOBODY) {
      liveness.suspectSlowLink(report.slowSender(), suspect);
      why =
          "a ring message took too long from node %d to node %d: check the bandwidth of both"
              .formatted(report.slowSender(), suspect);
    }
    // A term would cure only one end of a narrow line, and either may be at fault.
    boolean termWillDo = report.termWillDo() && report.slowSender() == RpcException.NOBODY;
    Predicate<StageAssignment> isLost = isLost(metadata).or(role -> role.host() == suspect);
    if (!(termWillDo && takeovers.replace(pendingState, generation, isLost, why))
        && !layOut(pendingState, generation, pendingState.checkpoint(generation), why)) {
      throw Refusal.unavailable("too few nodes are up to hold the ring");
    }
  }

  /** A later term has cured the loss, or has replaced the head that failed. */
  private static boolean isOutdated(ReportRingFailure report, RingAssignment ring) {
    return report.term() < (report.termWillDo() ? ring.term() : ring.head().term());
  }

  /** Assigns the ring to nodes. Returns false, with nothing changed, if too few nodes are up. */
  private boolean layOut(
      NextControllerState pendingState,
      ForestGeneration old,
      RingCheckpoint checkpoint,
      @Nullable String why) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration next = old.restartedFrom(checkpoint).withFloor(pendingState.watermark());
    int first = next.ring().firstStage();
    for (int stage = first; stage < Math.max(first + 1, next.ring().endStage()); stage++) {
      if (!next.ring().has(stage) || !mayStay(metadata, next, next.ring().assignment(stage))) {
        Optional<StageAssignment> assignment =
            StagePlacer.host(metadata.with(next), liveness, next, stage);
        if (assignment.isEmpty()) {
          return false;
        }
        next = next.with(next.ring().with(stage, assignment.get()));
      }
    }
    if (!mayStay(metadata, next, next.ring().head())) {
      Optional<StageAssignment> head = StagePlacer.head(metadata.with(next), liveness, next);
      if (head.isEmpty()) {
        return false;
      }
      next = next.with(next.ring().withHead(head.get()));
    }
    next = eras.withHomes(metadata, next);
    if (why != null) {
      LOG.info(
          "Generation {} begins ring epoch {}, with its head on node {} and its stages on nodes {}: {}",
          next.id(),
          next.ringEpoch(),
          next.head(),
          next.ring().stages().stream().map(StageAssignment::host).toList(),
          why);
      if (next.id() == metadata.forests().serving().id()) {
        replays.began(next);
      }
    }
    pendingState.revise(metadata.with(next));
    pendingState.save(next, next.base());
    return true;
  }

  private boolean mayStay(
      ClusterMetadata metadata, ForestGeneration generation, StageAssignment assignment) {
    return isManned(metadata, assignment)
        && StagePlacer.suits(metadata, generation, assignment.host())
        && !liveness.isSuspect(assignment.host())
        && !metadata.membership().isSlow(assignment.host());
  }

  private boolean isManned(ClusterMetadata metadata, StageAssignment assignment) {
    return metadata.membership().workers().contains(assignment.host())
        && !liveness.isDown(assignment.host())
        && liveness
            .nodeReport(assignment.host())
            .map(nodeReport -> nodeReport.incarnation() == assignment.incarnation())
            .orElse(true);
  }

  /**
   * A slow host counts only if its work can move to a node that is not slow. Otherwise new ring
   * epochs would begin without end.
   */
  private boolean hasSlowHost(
      ClusterMetadata metadata, ForestGeneration generation, Predicate<Integer> among) {
    Predicate<Integer> isSlow = among.and(metadata.membership()::isSlow);
    RingAssignment ring = generation.ring();
    Stream<Optional<StageAssignment>> moves =
        Stream.concat(
            Stream.of(ring.head())
                .filter(head -> isSlow.test(head.host()))
                .map(_ -> StagePlacer.head(metadata, liveness, generation)),
            ring.stageNumbers()
                .filter(stage -> isSlow.test(ring.assignment(stage).host()))
                .mapToObj(stage -> StagePlacer.host(metadata, liveness, generation, stage)));
    return moves
        .flatMap(Optional::stream)
        .anyMatch(assignment -> !metadata.membership().isSlow(assignment.host()));
  }
}
