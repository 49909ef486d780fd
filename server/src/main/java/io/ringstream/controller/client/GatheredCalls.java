package io.ringstream.controller.client;

import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.HeartbeatResponse;
import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.controller.protocol.ControllerMessages.ShardProgressResponse;
import io.ringstream.controller.protocol.GatherMessages.PassHeartbeat;
import io.ringstream.controller.protocol.GatherMessages.PassReport;
import io.ringstream.controller.protocol.GatherMessages.Passed;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LeaderClient;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Sends this node's reports and heartbeats to the active controller, through a {@link Gatherer} if
 * the cluster is large. If that fails or is late, the same request also goes directly (a hedged
 * request), and the next ones go through another gatherer. So a gatherer can cost one such wait,
 * and only the controller itself can refuse. Only the main loop may call.
 */
final class GatheredCalls {
  /** The controller holds a heartbeat for 250 ms. */
  static final long HEDGE_HEARTBEAT_MILLIS = 350;

  /** A report is hedged after twice the usual wait, so that a busy controller gets no more work. */
  static final long MIN_HEDGE_REPORT_MILLIS = 100;

  private static final long MAX_HEDGE_REPORT_MILLIS = 500;
  private static final double WAIT_WEIGHT = 0.1;

  static final long SHUN_MILLIS = 5_000;

  /** A gatherer that replies this soon after the controller has only been waiting for it too. */
  private static final long EXCUSED_MILLIS = 20;

  private final LoopRpc endpoint;
  private final EventLoop loop;
  private final MetadataCache metadataCache;
  private final LeaderClient direct;
  private final Map<Integer, Long> shunnedUntilMillis = new HashMap<>();
  private double reportWaitMillis;

  /** A node that finds no controller needs all of a call's time for the search. */
  private long directUntilMillis = Long.MIN_VALUE;

  GatheredCalls(LoopRpc endpoint, MetadataCache metadataCache, LeaderClient direct) {
    this.endpoint = endpoint;
    this.loop = endpoint.loop();
    this.metadataCache = metadataCache;
    this.direct = direct;
  }

  CompletableFuture<ShardProgressResponse> report(ReportShardProgress report, long timeoutMillis) {
    long sentMillis = loop.nowMillis();
    long hedgeMillis = Math.max(MIN_HEDGE_REPORT_MILLIS, Math.round(2 * reportWaitMillis));
    return new Call<>(report, timeoutMillis)
        .send(new PassReport(direct.likely(), report), hedgeMillis)
        .thenApply(
            reply -> {
              long millis = Math.min(loop.nowMillis() - sentMillis, MAX_HEDGE_REPORT_MILLIS / 2);
              reportWaitMillis += WAIT_WEIGHT * (millis - reportWaitMillis);
              return reply;
            });
  }

  CompletableFuture<HeartbeatResponse> heartbeat(Heartbeat beat, long timeoutMillis) {
    return new Call<>(beat, timeoutMillis)
        .send(new PassHeartbeat(direct.likely(), beat), HEDGE_HEARTBEAT_MILLIS);
  }

  private Optional<Integer> gatherer() {
    ClusterMetadata metadata = metadataCache.latest();
    long now = loop.nowMillis();
    if (metadata == null || direct.likely() == RpcException.NOBODY || now < directUntilMillis) {
      return Optional.empty();
    }
    shunnedUntilMillis.values().removeIf(until -> until <= now);
    return GatherRows.gatherersOf(endpoint.self(), metadata, metadataCache.readiness()).stream()
        .filter(node -> !shunnedUntilMillis.containsKey(node))
        .findFirst();
  }

  private final class Call<R> {
    private final RpcRequest<R> request;
    private final long timeoutMillis;
    private final long deadlineMillis;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private boolean wentDirectly;
    private long excusedUntilMillis = Long.MAX_VALUE;

    Call(RpcRequest<R> request, long timeoutMillis) {
      this.request = request;
      this.timeoutMillis = timeoutMillis;
      this.deadlineMillis = loop.nowMillis() + timeoutMillis;
    }

    CompletableFuture<R> send(RpcRequest<? extends Passed<R>> passed, long hedgeMillis) {
      gatherer()
          .ifPresentOrElse(node -> sendThrough(node, passed, hedgeMillis), this::sendDirectly);
      return result;
    }

    private void sendThrough(int node, RpcRequest<? extends Passed<R>> passed, long hedgeMillis) {
      loop.when(
          endpoint.peers().call(node, passed, timeoutMillis),
          reply -> replied(node, reply),
          _ -> goRound(node));
      loop.after(hedgeMillis, () -> goRound(node));
    }

    private void replied(int node, Passed<R> reply) {
      R value = reply.value();
      if (value == null) {
        sendDirectly();
        return;
      }
      if (wentDirectly && loop.nowMillis() <= excusedUntilMillis) {
        shunnedUntilMillis.remove(node);
      }
      result.complete(value);
    }

    private void goRound(int node) {
      if (!result.isDone() && !wentDirectly) {
        shunnedUntilMillis.put(node, loop.nowMillis() + SHUN_MILLIS);
        sendDirectly();
      }
    }

    private void sendDirectly() {
      if (!wentDirectly) {
        wentDirectly = true;
        long leftMillis = Math.max(1, deadlineMillis - loop.nowMillis());
        Futures.relay(
            direct.call(request, leftMillis).whenComplete((_, failure) -> ended(failure != null)),
            result);
      }
    }

    private void ended(boolean hasFailed) {
      excusedUntilMillis = loop.nowMillis() + EXCUSED_MILLIS;
      if (hasFailed && !result.isDone()) {
        directUntilMillis = loop.nowMillis() + SHUN_MILLIS;
      }
    }
  }
}
