package io.ringstream.node.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntSupplier;

/**
 * Lets a node that is in trouble ask how the others' disks are, and tell them what the status
 * should say about it. A node without trouble sends nothing. Heartbeats could not carry this, since
 * they need the main loop of two nodes.
 */
final class HealthExchange {
  /** What a node has said counts for this long, so that one late message changes nothing. */
  private static final long VALID_MILLIS = 5_000;

  private final Rpc peers;
  private final EventLoop loop;
  private final Map<Integer, Heard<HealthReport>> reports = new ConcurrentSkipListMap<>();
  private final Map<Integer, Heard<DiskHealth>> replies = new TreeMap<>();

  record HealthReport(int node, List<String> warnings) implements RpcRequest<DiskHealth> {
    @Override
    public boolean mayRelay() {
      return false;
    }
  }

  /** The longest that the node has lately had to wait for its disk. */
  record DiskHealth(int stallSeconds) {}

  private record Heard<T>(T message, long atMillis) {}

  HealthExchange(Rpc peers, EventLoop loop, IntSupplier ownStallSeconds) {
    this.peers = peers;
    this.loop = loop;
    peers.serve(
        HealthReport.class,
        report -> {
          reports.put(report.node(), new Heard<>(report, loop.nowMillis()));
          return completedFuture(new DiskHealth(ownStallSeconds.getAsInt()));
        });
  }

  void report(List<Integer> nodes, List<String> warnings) {
    // A reply that is read after a pause is as old as its request.
    long sentMillis = loop.nowMillis();
    for (int node : nodes) {
      loop.when(
          peers.call(node, new HealthReport(peers.self(), warnings), VALID_MILLIS),
          reply -> replies.put(node, new Heard<>(reply, sentMillis)),
          _ -> {});
    }
  }

  /** The stalls, in seconds, of the other nodes that have replied lately. */
  Map<Integer, Integer> stallsOfOthers() {
    var stalls = new TreeMap<Integer, Integer>();
    replies.forEach(
        (node, reply) -> {
          if (node != peers.self() && isValid(reply)) {
            stalls.put(node, reply.message().stallSeconds());
          }
        });
    return stalls;
  }

  /** Any thread may call. */
  List<String> warnings() {
    return reports.values().stream()
        .filter(this::isValid)
        .flatMap(report -> report.message().warnings().stream())
        .distinct()
        .toList();
  }

  private boolean isValid(Heard<?> heard) {
    return loop.nowMillis() - heard.atMillis() < VALID_MILLIS;
  }
}
