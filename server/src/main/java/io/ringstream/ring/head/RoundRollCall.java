package io.ringstream.ring.head;

import io.ringstream.controller.protocol.CheckNodes;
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
 *
 * <p>A node that is left out loses its copies of names until the next era has retired. So one whose
 * network's thread answers, which is only busy, gets more time than one that is frozen or cut off.
 */
final class RoundRollCall {
  static final long TIMEOUT_MILLIS = 5_000;

  /** A timer that is this late shows that the head was held up, and may have unread replies. */
  private static final long OWN_PAUSE_MILLIS = 20;

  private static final int GRACES_IF_BUSY = 4;

  private final LoopRpc endpoint;
  private final long graceMillis;
  private final long beganMillis;
  private final int majority;
  private final Set<Integer> missing;
  private final CompletableFuture<Set<Integer>> late = new CompletableFuture<>();
  private final Set<Integer> busy = new TreeSet<>();
  private int present;
  private int open;

  private RoundRollCall(LoopRpc endpoint, Collection<Integer> nodes, long graceMillis) {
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
    var call = new RoundRollCall(endpoint, nodes, graceMillis);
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
                awaitTheRest(Math.max(graceMillis, endpoint.loop().nowMillis() - beganMillis));
              }
              open--;
              endIfComplete();
            },
            _ -> {
              open--;
              endIfComplete();
            });
  }

  private void awaitTheRest(long millis) {
    endpoint.loop().after(millis / 2, () -> missing.forEach(this::askIfBusy));
    after(
        millis,
        () -> {
          if (!busy.containsAll(missing)) {
            missing.removeAll(busy);
            end();
          }
        });
    after(GRACES_IF_BUSY * millis, this::end);
  }

  private void askIfBusy(int node) {
    endpoint
        .loop()
        .when(
            endpoint.peers().call(node, CheckNodes.NONE, TIMEOUT_MILLIS),
            _ -> busy.add(node),
            _ -> {});
  }

  private void after(long millis, Runnable task) {
    long dueMillis = endpoint.loop().nowMillis() + millis;
    endpoint
        .loop()
        .after(
            millis,
            () -> {
              if (endpoint.loop().nowMillis() - dueMillis > OWN_PAUSE_MILLIS) {
                endpoint.loop().after(OWN_PAUSE_MILLIS, task);
              } else {
                task.run();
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
