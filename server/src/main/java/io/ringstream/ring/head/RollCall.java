package io.ringstream.ring.head;

import io.ringstream.home.HomeMessages.CallRoll;
import io.ringstream.platform.loop.LoopRpc;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Asks some nodes at once whether they are there. One stalled node blocks every window of a round,
 * so the head cannot tell from the windows' silence which it is. Nodes are compared with each
 * other: if most do not reply, the head itself may be cut off, and nobody is blamed.
 */
final class RollCall {
  static final long TIMEOUT_MILLIS = 5_000;

  /** A timer that is this late shows that the head was held up, and may have unread replies. */
  private static final long OWN_PAUSE_MILLIS = 20;

  private final LoopRpc endpoint;
  private final long graceMillis;
  private final long beganMillis;
  private final int majority;
  private final Set<Integer> missing;
  private final CompletableFuture<Set<Integer>> late = new CompletableFuture<>();
  private int present;
  private int open;

  private RollCall(LoopRpc endpoint, Collection<Integer> nodes, long graceMillis) {
    this.endpoint = endpoint;
    this.graceMillis = graceMillis;
    this.beganMillis = endpoint.loop().nowMillis();
    this.missing = new TreeSet<>(nodes);
    this.open = missing.size();
    this.majority = open / 2 + 1;
  }

  /** Returns the nodes that cannot be reached, or have not replied that long after most others. */
  static CompletableFuture<Set<Integer>> lateAmong(
      LoopRpc endpoint, Collection<Integer> nodes, long graceMillis) {
    var call = new RollCall(endpoint, nodes, graceMillis);
    call.missing.forEach(call::ask);
    call.endIfComplete();
    return call.late;
  }

  private void ask(int node) {
    endpoint
        .loop()
        .when(
            endpoint.peers().call(node, new CallRoll(), TIMEOUT_MILLIS),
            _ -> {
              missing.remove(node);
              if (++present == majority) {
                endAfter(Math.max(graceMillis, endpoint.loop().nowMillis() - beganMillis));
              }
              open--;
              endIfComplete();
            },
            _ -> {
              open--;
              endIfComplete();
            });
  }

  private void endAfter(long millis) {
    long dueMillis = endpoint.loop().nowMillis() + millis;
    endpoint
        .loop()
        .after(
            millis,
            () -> {
              if (endpoint.loop().nowMillis() - dueMillis > OWN_PAUSE_MILLIS) {
                endpoint.loop().after(OWN_PAUSE_MILLIS, this::end);
              } else {
                end();
              }
            });
  }

  private void endIfComplete() {
    if (open == 0) {
      end();
    }
  }

  private void end() {
    late.complete(present >= majority ? new TreeSet<>(missing) : Set.of());
  }
}
