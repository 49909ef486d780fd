package io.ringstream.node;

import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds out whether the other nodes can call this one. Raft and the heartbeats use connections that
 * this node opens, so they go on if only its own port is blocked. A node that nobody has pinged for
 * a second therefore asks its peers to call it back.
 */
final class InboundProbe {
  static final int UNREACHABLE_AFTER_SAMPLES = 3;
  private static final long CALL_BACK_MILLIS = 900;
  private static final long ASK_MILLIS = 2_000;

  private final NodeAddress self;
  private final EventLoop loop;
  private final Rpc peers;
  private final Consumer<NodeAddress> cannotCall;
  private volatile boolean wasCalled;
  private boolean callBackFailed;
  private volatile int failedSamples;

  /** {@code caller} is the address in the caller's own settings. */
  record CallBack(NodeAddress caller) implements RpcRequest<CallBackResult> {
    @Override
    public boolean mayRelay() {
      return false;
    }
  }

  record CallBackResult(boolean reached) {}

  /** {@code cannotCall} hears of each peer that calls this node, and that this node cannot call. */
  InboundProbe(NodeAddress self, EventLoop loop, Rpc peers, Consumer<NodeAddress> cannotCall) {
    this.self = self;
    this.loop = loop;
    this.peers = peers;
    this.cannotCall = cannotCall;
    peers.serve(CallBack.class, this::callBack);
  }

  /** Any thread may call. */
  void notePing() {
    wasCalled = true;
  }

  /** Any thread may call. */
  boolean isUnreachable() {
    return failedSamples >= UNREACHABLE_AFTER_SAMPLES;
  }

  /** Called once a second. A node that reaches nobody learns nothing, and is not unreachable. */
  void sample(List<Integer> somePeers) {
    int before = failedSamples;
    failedSamples =
        wasCalled ? 0 : Math.min(before + (callBackFailed ? 1 : 0), UNREACHABLE_AFTER_SAMPLES);
    if (!wasCalled) {
      for (int peer : somePeers) {
        loop.when(
            peers.call(peer, new CallBack(self), ASK_MILLIS),
            result -> callBackFailed |= !result.reached(),
            _ -> {});
      }
    }
    wasCalled = false;
    callBackFailed = false;
  }

  /** Nobody can call a node that has yet to be added, and that is no fault of its port. */
  void forgetFailures() {
    failedSamples = 0;
  }

  private CompletableFuture<CallBackResult> callBack(CallBack request) {
    return peers
        .call(request.caller().id(), new LatencyProbes.Ping(), CALL_BACK_MILLIS)
        .handle(
            (_, failure) -> {
              if (failure != null) {
                cannotCall.accept(request.caller());
              }
              return new CallBackResult(failure == null);
            });
  }
}
