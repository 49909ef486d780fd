package io.ringstream.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.metadata.SlowNode;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Tells whether this node's line is <i>choked</i>: it carries pings, but large messages only slowly
 * or not at all. That is so with little bandwidth, and where only large packets are lost. Once a
 * second, another peer echoes a message of several packets. The quickest of the last few counts, so
 * one peer's fault, or one busy connection, is not held against this node.
 */
final class LargeMessages {
  private static final int SAMPLES = 3;
  private static final int USUAL_BYTES = 4 << 10;

  /** These cost a virtual machine 1% of its core, so they are sent only while echoes are late. */
  private static final int BYTES_IN_DOUBT = 32 << 10;

  private static final long DOUBT_MILLIS = 20;

  /** A new connection and TCP's slow start take this many round trips on a sound line. */
  private static final int ROUND_TRIPS = 8;

  private final Rpc peers;
  private final EventLoop loop;
  private final Deque<Sample> recent = new ArrayDeque<>();
  private volatile int delayMillis;

  record Echo(byte[] padding) implements RpcRequest<Echoed> {
    @Override
    public boolean bulk() {
      return true;
    }

    @Override
    public boolean mayRelay() {
      return false;
    }
  }

  record Echoed(byte[] padding) {}

  /** Its time grows while it waits, a sample at a time, so this node's own pause adds nothing. */
  private static final class Sample {
    final CompletableFuture<?> ping;
    long millis;
    boolean hasEnded;

    Sample(CompletableFuture<?> ping) {
      this.ping = ping;
    }
  }

  LargeMessages(Rpc peers, EventLoop loop) {
    this.peers = peers;
    this.loop = loop;
    peers.serve(Echo.class, echo -> completedFuture(new Echoed(echo.padding())));
  }

  /** How long a large message takes, or 0 unless the line is choked. Any thread may call. */
  int delayMillis() {
    return delayMillis;
  }

  /**
   * Called once a second, with another peer than last time. An echo counts only if the ping that
   * left with it returns, since a node that is cut off learns nothing about its line.
   *
   * @param pingMillis the usual round trip of a ping
   */
  void sample(int peer, CompletableFuture<?> ping, int pingMillis) {
    recent.removeIf(it -> !it.ping.isDone());
    if (recent.size() > SAMPLES) {
      recent.remove();
    }
    recent.stream().filter(it -> !it.hasEnded).forEach(it -> it.millis += SlowNode.CHOKED_MILLIS);
    long quickest =
        recent.size() < SAMPLES ? 0 : recent.stream().mapToLong(it -> it.millis).min().orElse(0);
    boolean isChoked =
        quickest >= Math.max(SlowNode.CHOKED_MILLIS, ROUND_TRIPS * (long) pingMillis);
    delayMillis = isChoked ? (int) quickest : 0;
    send(
        peer,
        new Sample(ping),
        quickest >= 2L * pingMillis + DOUBT_MILLIS ? BYTES_IN_DOUBT : USUAL_BYTES);
  }

  private void send(int peer, Sample sample, int bytes) {
    recent.add(sample);
    long sentMillis = loop.nowMillis();
    loop.when(
        peers.call(peer, new Echo(new byte[bytes]), LatencyProbes.PING_TIMEOUT_MILLIS),
        _ -> {
          sample.hasEnded = true;
          sample.millis =
              Math.min(loop.nowMillis() - sentMillis, sample.millis + SlowNode.CHOKED_MILLIS - 1);
        },
        failure -> {
          // A peer that is gone says nothing about the line.
          if (failure instanceof RpcException rpc && rpc.kind() == RpcException.Kind.DECLINED) {
            recent.remove(sample);
          }
        });
  }
}
