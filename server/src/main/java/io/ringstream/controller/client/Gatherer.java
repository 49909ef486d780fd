package io.ringstream.controller.client;

import io.ringstream.controller.protocol.GatherMessages.GatheredHeartbeats;
import io.ringstream.controller.protocol.GatherMessages.GatheredReports;
import io.ringstream.controller.protocol.GatherMessages.HeartbeatReplies;
import io.ringstream.controller.protocol.GatherMessages.PassHeartbeat;
import io.ringstream.controller.protocol.GatherMessages.PassReport;
import io.ringstream.controller.protocol.GatherMessages.PassedHeartbeat;
import io.ringstream.controller.protocol.GatherMessages.PassedReport;
import io.ringstream.controller.protocol.GatherMessages.ReportReplies;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Passes the reports of its row of a large cluster to the active controller in one request, and
 * their heartbeats in another. It decides nothing and never retries: see {@link GatheredCalls}.
 * Every node has one, and it runs on one loop.
 */
public final class Gatherer {
  private static final long TIMEOUT_MILLIS = 2_000;

  /** Reports wait no longer for the reply to the last ones, which says when the next round is. */
  private static final long AWAIT_REPLY_MILLIS = 60;

  /** Time for the nodes that have just had replies to send their next reports. */
  private static final long AWAIT_REPORTS_MILLIS = 5;

  private static final long AWAIT_HEARTBEATS_MILLIS = 20;

  /** A report that is too late waits a whole round, so each is sent two round trips early. */
  private static final long MIN_LEAD_MILLIS = 4;

  private static final long MAX_ROUND_TRIP_MILLIS = 20;
  private static final double ROUND_TRIP_WEIGHT = 0.2;

  private final LoopRpc endpoint;
  private final EventLoop loop;
  private final GatherQueue<PassReport, PassedReport> reports;
  private final GatherQueue<PassHeartbeat, PassedHeartbeat> heartbeats;
  private double roundTripMillis;

  /** How many nodes have had a reply, and have yet to send their next heartbeat. */
  private int awaitedHeartbeats;

  public Gatherer(LoopRpc endpoint) {
    this.endpoint = endpoint;
    this.loop = endpoint.loop();
    this.reports = new GatherQueue<>(loop, this::sendReports, PassedReport.ASK_DIRECTLY);
    this.heartbeats = new GatherQueue<>(loop, this::sendHeartbeats, PassedHeartbeat.ASK_DIRECTLY);
    endpoint.serve(PassReport.class, reports::add);
    endpoint.serve(PassHeartbeat.class, this::addHeartbeat);
  }

  private CompletableFuture<List<PassedReport>> sendReports(List<PassReport> passed) {
    long sentMillis = loop.nowMillis();
    reports.holdFor(AWAIT_REPLY_MILLIS);
    var request = new GatheredReports(passed.stream().map(PassReport::report).toList());
    return endpoint
        .call(passed.getLast().controller(), request, TIMEOUT_MILLIS)
        .thenApply(reply -> aimAtNextRound(reply, sentMillis));
  }

  private List<PassedReport> aimAtNextRound(ReportReplies reply, long sentMillis) {
    long millis =
        Math.clamp(loop.nowMillis() - sentMillis - reply.heldMillis(), 0, MAX_ROUND_TRIP_MILLIS);
    roundTripMillis += ROUND_TRIP_WEIGHT * (millis - roundTripMillis);
    long leadMillis = MIN_LEAD_MILLIS + Math.round(2 * roundTripMillis);
    reports.holdFor(Math.max(AWAIT_REPORTS_MILLIS, reply.nextRoundMillis() - leadMillis));
    return reply.replies();
  }

  private CompletableFuture<PassedHeartbeat> addHeartbeat(PassHeartbeat beat) {
    CompletableFuture<PassedHeartbeat> reply = heartbeats.add(beat);
    if (awaitedHeartbeats > 0 && --awaitedHeartbeats == 0) {
      heartbeats.holdFor(0);
    }
    return reply;
  }

  private CompletableFuture<List<PassedHeartbeat>> sendHeartbeats(List<PassHeartbeat> passed) {
    awaitedHeartbeats = 0;
    heartbeats.holdFor(AWAIT_HEARTBEATS_MILLIS);
    var request =
        new GatheredHeartbeats(endpoint.self(), passed.stream().map(PassHeartbeat::beat).toList());
    return endpoint
        .call(passed.getLast().controller(), request, TIMEOUT_MILLIS)
        .thenApply(this::awaitNextHeartbeats);
  }

  private List<PassedHeartbeat> awaitNextHeartbeats(HeartbeatReplies reply) {
    awaitedHeartbeats += reply.replies().size();
    heartbeats.holdFor(AWAIT_HEARTBEATS_MILLIS);
    return reply.replies();
  }
}
