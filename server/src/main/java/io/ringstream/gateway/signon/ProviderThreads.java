package io.ringstream.gateway.signon;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.request.RequestDeadline;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Bounds what a provider that hangs, or a flood of sign-ins, can take of a node. The threads exist
 * only while they are used.
 */
final class ProviderThreads {
  private static final int WAITING_FOR_EACH_THREAD = 8;

  /** The refusal at the deadline itself would blame the cluster. */
  private static final long EARLY_MILLIS = 100;

  private final ThreadPoolExecutor pool;

  ProviderThreads(int count) {
    pool =
        new ThreadPoolExecutor(
            count,
            count,
            1,
            MINUTES,
            new ArrayBlockingQueue<>(count * WAITING_FOR_EACH_THREAD),
            Thread.ofPlatform().name("sign-on-", 0).daemon().factory(),
            (_, _) -> {
              throw new Refusal(
                  Code.BACKPRESSURE, "Too many requests wait for the sign-on provider. Try again.");
            });
    pool.allowCoreThreadTimeOut(true);
  }

  /** Work that has not begun by the deadline is dropped. Work that has begun goes on. */
  <T> CompletableFuture<T> run(RequestDeadline deadline, Supplier<T> work) {
    return supplyAsync(work, pool)
        .orTimeout(deadline.leftMillis() - EARLY_MILLIS, MILLISECONDS)
        .exceptionallyCompose(
            failure ->
                failedFuture(
                    failure instanceof TimeoutException
                        ? Refusal.unavailable("The sign-on provider has not answered in time.")
                        : failure));
  }
}
