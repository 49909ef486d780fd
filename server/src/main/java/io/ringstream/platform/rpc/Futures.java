package io.ringstream.platform.rpc;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Helpers that {@link CompletableFuture} lacks. */
public final class Futures {
  private Futures() {}

  /** Their results in the same order, once all are complete. It fails if any did. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Gives {@code to} the outcome of {@code from}. */
  public static <T> void relay(CompletableFuture<T> from, CompletableFuture<T> to) {
    from.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            to.complete(value);
          } else {
            to.completeExceptionally(RpcException.cause(failure));
          }
        });
  }
}
