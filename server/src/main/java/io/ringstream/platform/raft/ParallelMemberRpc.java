package io.ringstream.platform.raft;

import io.ringstream.platform.rpc.RpcException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Sends a request to several members in parallel, and completes as soon as it has enough replies.
 */
final class ParallelMemberRpc {
  private ParallelMemberRpc() {}

  /**
   * Completes once the replies so far are {@code enough}, and fails if all replies together are
   * not.
   */
  static <R> CompletableFuture<Boolean> until(
      Collection<Integer> members,
      IntFunction<CompletableFuture<R>> ask,
      Map<Integer, R> known,
      Predicate<Map<Integer, R>> enough) {
    if (enough.test(known)) {
      return CompletableFuture.completedFuture(true);
    }
    var result = new CompletableFuture<Boolean>();
    var replies = new HashMap<>(known);
    CompletableFuture<?>[] asked =
        members.stream()
            .filter(member -> !known.containsKey(member))
            .map(
                member ->
                    ask.apply(member)
                        .thenAccept(
                            reply -> {
                              synchronized (replies) {
                                replies.put(member, reply);
                                if (enough.test(replies)) {
                                  result.complete(true);
                                }
                              }
                            }))
            .toArray(CompletableFuture[]::new);
    CompletableFuture.allOf(asked)
        .whenComplete(
            (_, _) -> result.completeExceptionally(RpcException.unknown("too few members agree")));
    return result;
  }
}
