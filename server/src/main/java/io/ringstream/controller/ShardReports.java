package io.ringstream.controller;

import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.ReadFloor;
import io.ringstream.controller.protocol.ControllerMessages.ReportOverQuota;
import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.controller.protocol.ControllerMessages.ShardProgressResponse;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.reconcile.ShardQuorumRecovery;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.DiskRoom;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.ShardProgress;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.service.FencingToken;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the shards' leaders report to the active controller, and the credit that they get for it.
 */
final class ShardReports {
  private static final long MAX_CREDIT_LINKS = 500_000;

  private final CommitBatcher rounds;
  private final NodeLiveness liveness;
  private final HeadReportTracker ringProgress;
  private final ProgressFence progressFence;
  private final IngestCredits throttle;
  private final List<ShardProgress> reported;
  private final RefusedSenders refused;
  private @Nullable DiskRoom diskRoom;

  ShardReports(
      CommitBatcher rounds,
      NodeLiveness liveness,
      HeadReportTracker ringProgress,
      ChangeFence fence,
      LongSupplier nowMillis) {
    int shards = rounds.state().metadata().placements().shards().size();
    this.rounds = rounds;
    this.liveness = liveness;
    this.refused = new RefusedSenders(nowMillis);
    this.ringProgress = ringProgress;
    this.progressFence = new ProgressFence(fence::issue);
    this.throttle = new IngestCredits(shards);
    this.reported = new ArrayList<>(Collections.nCopies(shards, ShardProgress.NONE));
  }

  static void serve(LeaderEndpoint endpoint) {
    endpoint.serve(
        ReportOverQuota.class,
        (active, report) -> {
          active.shardReports().refused.note(report.senders());
          return CompletableFuture.completedFuture(new Done());
        });
    endpoint.serve(
        ReportShardProgress.class, (active, report) -> active.shardReports().reached(report));
    endpoint.serve(ReadFloor.class, (active, request) -> active.shardReports().floor(request));
  }

  /** By shard. */
  List<ShardProgress> reported() {
    return reported;
  }

  IngestCredits credits() {
    return throttle;
  }

  CompletableFuture<ShardProgressResponse> reached(ReportShardProgress report) {
    return rounds.afterNextRound(note(report));
  }

  /** Takes in a report, and returns how to answer it after the next round. */
  Function<ControllerState, ShardProgressResponse> note(ReportShardProgress report) {
    int shard = report.shard();
    if (shard >= reported.size()) {
      // Only a later leader can have added that shard.
      throw RpcException.notLeader(RpcException.NOBODY);
    }
    if (progressFence.admits(report)) {
      reported.set(shard, reported.get(shard).with(report));
      liveness
          .lagging()
          .note(
              shard,
              Objects.requireNonNullElse(report.behind(), List.of()),
              Objects.requireNonNullElse(report.incomplete(), List.of()));
    }
    FencingToken token = progressFence.tokenOf(shard);
    liveness.noteShort(shard, report.end() < rounds.state().ledger().positions()[shard]);
    throttle.waiting(shard, report.waitingLinks());
    liveness.noteSize(new NodeReport.ShardSize(shard, report.end(), report.storedBytes(), 0));
    liveness.tokenShares().note(Objects.requireNonNullElse(report.taken(), Map.of()));
    diskRoom = null;
    return state -> {
      if (report.entry().epoch()
          != state.metadata().placements().placement(shard).epoch().number()) {
        // The watermark ranges may describe other links, which a newer epoch stored at this
        // leader's positions.
        throw Refusal.unavailable("the shard has gone on in a new epoch");
      }
      DiskRoom room = diskRoom(state);
      long credit = Math.min(MAX_CREDIT_LINKS, throttle.creditOf(shard));
      return new ShardProgressResponse(
          state.ledger().positions()[shard],
          state.ledger().stamps().get(shard),
          credit,
          room.isFull(shard),
          liveness.largeBatches().credit(room, shard, report.end(), report.demand()),
          room.greatestCredit(shard),
          token,
          state.metadata().placements().routing().version(),
          Stream.concat(
                  refused.given(room).stream(),
                  liveness.tokenShares().spent(room.lastRoom(shard), state.metadata()).stream())
              .distinct()
              .toList());
    };
  }

  /** The floor includes the reports that have been counted, and are yet to be committed. */
  CompletableFuture<LogEntryId> floor(ReadFloor request) {
    progressFence.noteOpened(request);
    return rounds.afterNextRound(
        state ->
            ShardQuorumRecovery.entryToApply(liveness, state, request.shard(), request.node()));
  }

  /** Sets the credits by how far the serving ring has got. */
  void committed(ControllerState state, boolean isServingLost, long nowMillis) {
    int shards = state.metadata().placements().shards().size();
    if (shards > reported.size()) {
      reported.addAll(Collections.nCopies(shards - reported.size(), ShardProgress.NONE));
      throttle.growTo(shards);
    }
    diskRoom = null;
    ForestGeneration serving = state.metadata().forests().serving();
    HomeAssignment homes = serving.ring().homes();
    throttle.setLargeRounds(homes != null && homes.usesGrid());
    ringProgress
        .progress(serving)
        .filter(_ -> !isServingLost)
        .filter(_ -> state.ledger().freeze() == null || !hasReachedFreeze(serving, state))
        .ifPresentOrElse(
            progress -> throttle.ringMoves(progress.fed(), state.ledger().saved(), nowMillis),
            throttle::ringStands);
    throttle.catchUp().committed(state, ringProgress, nowMillis);
  }

  private boolean hasReachedFreeze(ForestGeneration generation, ControllerState state) {
    return ringProgress.stoodAt(generation) >= state.ledger().ringWatermark();
  }

  /** The replies of one round share one count. */
  private DiskRoom diskRoom(ControllerState state) {
    if (diskRoom == null) {
      diskRoom = DiskRoom.of(liveness, state, ringProgress);
      liveness.tokenShares().age(diskRoom, state.metadata());
    }
    return diskRoom;
  }
}
