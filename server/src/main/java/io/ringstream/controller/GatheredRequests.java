package io.ringstream.controller;

import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.HeartbeatResponse;
import io.ringstream.controller.protocol.ControllerMessages.ShardProgressResponse;
import io.ringstream.controller.protocol.GatherMessages.GatheredHeartbeats;
import io.ringstream.controller.protocol.GatherMessages.GatheredReports;
import io.ringstream.controller.protocol.GatherMessages.HeartbeatReplies;
import io.ringstream.controller.protocol.GatherMessages.PassedHeartbeat;
import io.ringstream.controller.protocol.GatherMessages.PassedReport;
import io.ringstream.controller.protocol.GatherMessages.ReportReplies;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.metadata.MetadataNews;
import io.ringstream.platform.loop.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Serves the gatherers of a large cluster. Each report and heartbeat is treated as if it had come
 * alone. One that would be refused gets no answer, so its sender asks again directly.
 */
final class GatheredRequests {
  /** A row's copies of larger metadata might not fit in one message. */
  private static final int MAX_NEWS_BYTES = 64 << 10;

  private final LeaderEndpoint endpoint;
  private final EventLoop loop;
  private final WitnessCheck witnesses;

  GatheredRequests(LeaderEndpoint endpoint, WitnessCheck witnesses) {
    this.endpoint = endpoint;
    this.loop = endpoint.endpoint().loop();
    this.witnesses = witnesses;
  }

  void serve() {
    endpoint.serve(GatheredReports.class, this::reports);
    endpoint.endpoint().serve(GatheredHeartbeats.class, this::heartbeats);
  }

  private CompletableFuture<ReportReplies> reports(
      ActiveController active, GatheredReports gathered) {
    long arrivedMillis = loop.nowMillis();
    List<Function<ControllerState, ShardProgressResponse>> answers =
        gathered.reports().stream().map(active.shardReports()::note).toList();
    return active
        .rounds()
        .gathered(
            state ->
                new ReportReplies(
                    answers.stream().map(answer -> passed(answer, state)).toList(),
                    loop.nowMillis() - arrivedMillis,
                    active.rounds().millisToNextRound()));
  }

  private static PassedReport passed(
      Function<ControllerState, ShardProgressResponse> answer, ControllerState state) {
    try {
      return new PassedReport(answer.apply(state));
    } catch (Refusal _) {
      return PassedReport.ASK_DIRECTLY;
    }
  }

  private CompletableFuture<HeartbeatReplies> heartbeats(GatheredHeartbeats gathered) {
    List<Heartbeat> beats = gathered.beats();
    beats.forEach(beat -> witnesses.hear(beat.node().id(), beat.testimony()));
    ActiveController active = endpoint.leader().get();
    var isHeard = new ArrayList<Boolean>();
    beats.forEach(beat -> isHeard.add(hear(active, beat)));
    return active
        .polls()
        .holdInPhase(
            gathered.gatherer(),
            state ->
                isHeard.contains(false)
                    || beats.stream().anyMatch(beat -> Heartbeats.hasNews(beat, state)),
            state ->
                new HeartbeatReplies(
                    IntStream.range(0, beats.size())
                        .mapToObj(
                            i ->
                                isHeard.get(i)
                                    ? passed(active.reply(beats.get(i), state))
                                    : PassedHeartbeat.ASK_DIRECTLY)
                        .toList()));
  }

  private boolean hear(ActiveController active, Heartbeat beat) {
    if (!witnesses.admits(beat.testimony())) {
      return false;
    }
    try {
      active.hear(beat);
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  private static PassedHeartbeat passed(HeartbeatResponse reply) {
    MetadataNews news = reply.news();
    return news == null || news.encoded().length <= MAX_NEWS_BYTES
        ? new PassedHeartbeat(reply)
        : PassedHeartbeat.ASK_DIRECTLY;
  }
}
