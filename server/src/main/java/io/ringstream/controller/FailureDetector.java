package io.ringstream.controller;

import io.ringstream.controller.protocol.CheckNodes;
import io.ringstream.controller.protocol.ControllerMessages.AskIncarnation;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Distinguishes a dead node from a busy one, for the active controller. A missing heartbeat cannot,
 * since it needs the main loop of both nodes. So a node whose heartbeat is late, or whose
 * connection breaks, is asked directly. A refused connection shows at once that its process is
 * gone, and a reply from its network thread shows that it is not. Only a machine that says nothing
 * at all is left to {@link io.ringstream.controller.state.NodeLiveness}'s timeout, and the other
 * nodes are told to check on it meanwhile.
 */
final class FailureDetector {
  private static final long TICK_MILLIS = 100;

  /**
   * A heartbeat is late after this long. The reply to one is held for 250 ms, and the next
   * heartbeat follows at once.
   */
  private static final long LATE_MILLIS = 400;

  /** Whatever broke one connection may break the next one too. */
  private static final int REFUSALS_AFTER_A_BREAK = 3;

  private final LoopRpc endpoint;
  private final NodeLiveness liveness;
  private final Supplier<ClusterMetadata> metadata;
  private final Set<Integer> asking = new HashSet<>();
  private final Runnable stopListening;

  /** By node, the last process whose broken connection was taken for its end. */
  private final Map<Integer, Long> takenForEnded = new HashMap<>();

  private Set<Integer> doubted = Set.of();
  private boolean stopped;

  FailureDetector(LoopRpc endpoint, NodeLiveness liveness, Supplier<ClusterMetadata> metadata) {
    this.endpoint = endpoint;
    this.liveness = liveness;
    this.metadata = metadata;
    this.stopListening =
        endpoint
            .peers()
            .whenConnectionBreaks(node -> endpoint.loop().execute(() -> connectionBroke(node)));
    endpoint.loop().execute(this::tick);
  }

  void stop() {
    stopped = true;
    stopListening.run();
  }

  private void tick() {
    if (stopped) {
      return;
    }
    liveness.tick();
    List<Integer> members = metadata.get().membership().memberIds();
    for (int node : members) {
      // A node that is down needs no probe: it sends a heartbeat when it is back.
      boolean inDoubt = !liveness.isDown(node) && liveness.isLate(node, LATE_MILLIS);
      if (inDoubt && asking.add(node)) {
        ask(node);
      }
    }
    if (metadata.get().featureLevel() >= FeatureLevels.THIRD) {
      spreadDoubts(members);
    }
    endpoint.loop().after(TICK_MILLIS, this::tick);
  }

  /**
   * Each silence is told once, and no sooner than it costs a ring epoch anyway, because the tries
   * of all nodes would finish off one that is only starved. A leader that hears less than half the
   * nodes is itself at fault.
   */
  private void spreadDoubts(List<Integer> members) {
    List<Integer> silent =
        members.stream()
            .filter(node -> liveness.isSilentFor(node, NodeLiveness.QUIET_MILLIS))
            .toList();
    List<Integer> news =
        silent.stream().filter(node -> !doubted.contains(node) && !liveness.isDown(node)).toList();
    doubted = Set.copyOf(silent);
    if (!news.isEmpty() && 2 * silent.size() < members.size()) {
      members.stream()
          .filter(node -> !doubted.contains(node))
          .forEach(
              node ->
                  endpoint.peers().call(node, new CheckNodes(news), NodeLiveness.SILENCE_MILLIS));
    }
  }

  /**
   * A node that can call but cannot be called breaks a connection at each try. So each process is
   * taken for ended in this way only once.
   */
  private void connectionBroke(int node) {
    NodeReport last = liveness.nodeReport(node).orElse(null);
    if (!stopped
        && last != null
        && !Objects.equals(takenForEnded.get(node), last.incarnation())
        && asking.add(node)) {
      askAfterBreak(node, last, REFUSALS_AFTER_A_BREAK);
    }
  }

  private void askAfterBreak(int node, NodeReport last, int refusals) {
    endpoint
        .loop()
        .when(
            endpoint.peers().call(node, new AskIncarnation(), NodeLiveness.SILENCE_MILLIS),
            incarnation -> answered(node, incarnation.value()),
            failure -> {
              boolean seemsGone =
                  isDeclined(failure) && liveness.nodeReport(node).equals(Optional.of(last));
              if (seemsGone && refusals > 1) {
                askAfterBreak(node, last, refusals - 1);
                return;
              }
              asking.remove(node);
              if (seemsGone) {
                takenForEnded.put(node, last.incarnation());
                liveness.refused(node);
              }
            });
  }

  private void answered(int node, long incarnation) {
    asking.remove(node);
    if (liveness.isLate(node, LATE_MILLIS)) {
      liveness.answered(node, incarnation);
    }
  }

  private static boolean isDeclined(Throwable failure) {
    return failure instanceof RpcException peer && peer.kind() == RpcException.Kind.DECLINED;
  }

  private void ask(int node) {
    endpoint
        .loop()
        .when(
            endpoint.peers().call(node, new AskIncarnation(), NodeLiveness.SILENCE_MILLIS),
            incarnation -> answered(node, incarnation.value()),
            failure -> {
              asking.remove(node);
              if (isDeclined(failure) && liveness.isLate(node, LATE_MILLIS)) {
                liveness.refused(node);
              }
            });
  }
}
