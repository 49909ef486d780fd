package io.ringstream.cut;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Order;
import io.ringstream.api.Refusal;
import io.ringstream.control.ControlMessages.Orders;
import io.ringstream.net.Loop;
import io.ringstream.plan.Directive;
import io.ringstream.plan.History;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds retired orders on the disk of the node that was asked, so that control's loop never reads a
 * file. {@code loop} may wait for the disk.
 */
record OrderHistoryReader(History history, Loop loop) {
  private static final long MAX_LIST_BYTES = 4 << 20;

  CompletableFuture<History.Lookup> lookUp(Order.Kind kind, String id) {
    return history
        .lookUpIfAbsent(kind, id)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> loop.submitReadOnly(() -> completedFuture(history.lookUp(kind, id))));
  }

  /** The newest retired orders of that kind, and then those that control has listed. */
  CompletableFuture<List<Directive>> withRetired(Order.Kind kind, Orders listed) {
    if (listed.retired() == 0) {
      return completedFuture(listed.orders());
    }
    return loop.submitReadOnly(
        () -> {
          boolean wasComplete = history.orders().last() >= listed.retired();
          List<Directive> retired = history.newest(kind, listed.retired(), MAX_LIST_BYTES);
          if (!wasComplete || history.orders().last() < listed.retired()) {
            throw Refusal.unavailable(History.INCOMPLETE);
          }
          return completedFuture(
              Stream.concat(retired.stream(), listed.orders().stream()).toList());
        });
  }
}
