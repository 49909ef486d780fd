package io.ringstream.controller;

import io.ringstream.controller.changes.StepPages;
import io.ringstream.controller.protocol.ChangeMessages.ReadChanges;
import io.ringstream.controller.protocol.ControllerMessages.AddStage;
import io.ringstream.controller.protocol.ControllerMessages.PollWatermark;
import io.ringstream.controller.protocol.ControllerMessages.ReadFinalWatermark;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.controller.protocol.ControllerMessages.ReadWatermark;
import io.ringstream.controller.protocol.ControllerMessages.ReportContradiction;
import io.ringstream.controller.protocol.ControllerMessages.ReportRingFailure;
import io.ringstream.controller.protocol.ControllerMessages.Role;
import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.controller.reconcile.FlawedForests;
import io.ringstream.controller.reconcile.RingReconciler;
import io.ringstream.controller.state.ChangeFeed;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.ShardProgress;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The requests of the rings' heads, and of whoever needs the newest watermark. */
final class RingRequests {
  private RingRequests() {}

  static void serve(LeaderEndpoint endpoint) {
    endpoint.serve(PollWatermark.class, RingRequests::poll);
    endpoint.serve(AddStage.class, RingRequests::extend);
    endpoint.serve(ReportRingFailure.class, RingRequests::broken);
    endpoint.serve(ReportContradiction.class, RingRequests::contradicted);
    endpoint.serve(ReadWatermark.class, (active, _) -> active.rounds().read(RingRequests::newest));
    endpoint.serve(ReadFinalWatermark.class, (active, _) -> readFinal(active));
    endpoint.serve(
        ReadChanges.class, (active, ask) -> active.rounds().read(it -> StepPages.read(it, ask)));
  }

  private static CompletableFuture<WatermarkResponse> poll(
      ActiveController active, PollWatermark poll) {
    CommitBatcher rounds = active.rounds();
    if (poll.progress() != null
        && rounds.state().metadata().forests().generation(poll.ringEpoch()).isPresent()) {
      active.ringProgress().heard(poll.ringEpoch(), poll.progress(), poll.stoodAt());
      active.ringProgress().heard(poll.ringEpoch(), poll.eras());
      active.changes().heard(poll.ringEpoch(), poll.progress(), poll.eras().ends());
    }
    Function<ControllerState, WatermarkResponse> answer =
        state -> {
          ForestGeneration generation =
              state.metadata().forests().generation(poll.ringEpoch()).orElse(null);
          Role role =
              generation == null
                  ? Role.SUPERSEDED
                  : state.metadata().forests().serves(generation) ? Role.SERVING : Role.BUILDING;
          return new WatermarkResponse(
              state.ledger().ringWatermark(),
              state.ledger().watermark(),
              state.ledger().ringPositions(),
              active.shardReports().reported().stream().mapToInt(ShardProgress::leader).toArray(),
              state.metadata().placements().shards().stream()
                  .mapToInt(shard -> shard.epoch().number())
                  .toArray(),
              role,
              generation == null ? 0 : generation.floor(),
              state.metadata().version(),
              generation == null ? null : stopOf(state, generation));
        };
    return poll.fresh()
        ? rounds.read(answer)
        : active.polls().hold(state -> state.ledger().ringWatermark() > poll.known(), answer);
  }

  private static long @Nullable [] stopOf(ControllerState state, ForestGeneration generation) {
    ChangeFeed feed = state.feeds().get(generation.forestId());
    return feed == null ? null : feed.stopFor(generation);
  }

  private static CompletableFuture<Done> extend(ActiveController active, AddStage request) {
    RingReconciler ring = active.reconcilers().ring;
    return active
        .rounds()
        .pendingRequest(
            pendingState -> ring.extend(pendingState, request.ringEpoch(), request.stage()),
            _ -> Done.DONE);
  }

  private static CompletableFuture<Done> broken(ActiveController active, ReportRingFailure report) {
    RingReconciler ring = active.reconcilers().ring;
    return active
        .rounds()
        .pendingRequest(pendingState -> ring.broken(pendingState, report), _ -> Done.DONE);
  }

  private static CompletableFuture<Done> contradicted(
      ActiveController active, ReportContradiction report) {
    return active
        .rounds()
        .pendingRequest(
            pendingState -> FlawedForests.discard(pendingState, report), _ -> Done.DONE);
  }

  /**
   * The asker may not have heard of a restore. A job that was ordered before it may need to read,
   * and no restored link is saved until that job has ended.
   */
  static CompletableFuture<ReadResponse> readFinal(ActiveController active) {
    return active
        .watches()
        .switchGuard()
        .readThawed(
            state -> {
              if (state.metadata().jobs().current().isEmpty()) {
                state.metadata().requireRestoredLinks();
              }
              return newest(state);
            });
  }

  private static ReadResponse newest(ControllerState state) {
    return new ReadResponse(
        state.ledger().watermark(), state.ledger().positions(), state.metadata().version());
  }
}
