package io.ringstream.platform.loop;

import io.ringstream.platform.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one costly read at a time, and gives its result to all who asked before it began. So each
 * caller's result is as fresh as a read of its own, and a flood of callers costs no more than one.
 */
public final class SharedRead<T> {
  private static final long MAX_REST_MILLIS = 500;

  private final EventLoop loop;
  private final Supplier<CompletableFuture<T>> read;
  private @Nullable CompletableFuture<T> next;
  private boolean busy;

  public SharedRead(EventLoop loop, Supplier<CompletableFuture<T>> read) {
    this.loop = loop;
    this.read = read;
  }

  /** Any thread may call. */
  public CompletableFuture<T> get() {
    return loop.submit(
        () -> {
          CompletableFuture<T> result = next == null ? new CompletableFuture<>() : next;
          next = result;
          startIfDue();
          return result;
        });
  }

  private void startIfDue() {
    CompletableFuture<T> result = next;
    if (busy || result == null) {
      return;
    }
    busy = true;
    next = null;
    long startMillis = loop.nowMillis();
    Futures.relay(loop.submitReadOnly(read), result);
    loop.when(result, _ -> rest(startMillis), _ -> rest(startMillis));
  }

  /** For as long as the read took, which leaves its loops half of their time. */
  private void rest(long startMillis) {
    loop.after(
        Math.min(MAX_REST_MILLIS, loop.nowMillis() - startMillis),
        () -> {
          busy = false;
          startIfDue();
        });
  }
}
