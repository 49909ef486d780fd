package io.ringstream.ring.head;

import io.ringstream.platform.loop.LoopRpc;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Holds a {@link RoundRollCall} while a round or a lookup is overdue, and one at a time. */
final class Lookout {
  private final LoopRpc endpoint;
  private final Patience patience;
  private final Head head;
  private long nextCallMillis = Long.MIN_VALUE;

  interface Head {
    /** The nodes that a round or a lookup may be waiting for. */
    Collection<Integer> awaitedNodes();

    /** How long the attempt under way has taken, or 0. */
    long attemptMillis();

    void late(Set<Integer> nodes);
  }

  Lookout(LoopRpc endpoint, Patience patience, Head head) {
    this.endpoint = endpoint;
    this.patience = patience;
    this.head = head;
  }

  /** Call it when some work begins. */
  void watch(BooleanSupplier isOpen) {
    checkAfter(patience.overdueMillis(), isOpen);
  }

  /** A lookup that fails may have met a node that is gone. */
  void watch(CompletableFuture<?> lookup) {
    watch(() -> !lookup.isDone());
    endpoint.loop().when(lookup, _ -> {}, _ -> callRollIfDue());
  }

  private void checkAfter(long millis, BooleanSupplier isOpen) {
    endpoint
        .loop()
        .after(
            millis,
            () -> {
              if (isOpen.getAsBoolean()) {
                callRollIfDue();
                checkAfter(patience.overdueMillis() / 2, isOpen);
              }
            });
  }

  private void callRollIfDue() {
    long now = endpoint.loop().nowMillis();
    if (now < nextCallMillis) {
      return;
    }
    long graceMillis = patience.graceMillis(head.attemptMillis());
    nextCallMillis = Long.MAX_VALUE;
    endpoint
        .loop()
        .when(
            RoundRollCall.lateAmong(endpoint, head.awaitedNodes(), graceMillis),
            late -> {
              nextCallMillis = now + graceMillis;
              head.late(late);
            },
            _ -> {});
  }
}
