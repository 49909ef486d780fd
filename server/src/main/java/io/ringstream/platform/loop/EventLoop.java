package io.ringstream.platform.loop;

import io.ringstream.api.Refusal;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A single-threaded event loop, with its clock. A task that throws has found a broken invariant,
 * and stops the node.
 */
public interface EventLoop extends Executor {
  /** A monotonic clock, unrelated to the time of day and to any other node's clock. */
  long nowMillis();

  /**
   * Raises this loop's priority until it runs the returned action. It is meant for work that the
   * whole cluster waits for. Only the loop itself may call it.
   */
  default Runnable goFirst() {
    return () -> {};
  }

  /**
   * For background work on a loop that must not sleep. Call it on the loop before a step, and ask
   * the result afterwards for how many milliseconds that work should rest: none if the core is
   * idle.
   */
  default LongSupplier startBackgroundStep() {
    return () -> 0;
  }

  /** The share of its core that a node has used lately, or 0 unless it is confined to one. */
  default double coreFill() {
    return 0;
  }

  /**
   * Whether the node is confined to one core, and has little of it to spare. Requests that can
   * share a fixed cost should then wait longer for each other.
   */
  default boolean isShortOfCpu() {
    return coreFill() >= Beat.LONGEST_FROM_FILL;
  }

  void after(long millis, Runnable task);

  /** Runs {@code task} now, and then again each time {@code millis} have passed. */
  default void every(long millis, Runnable task) {
    execute(
        new Runnable() {
          @Override
          public void run() {
            task.run();
            after(millis, this);
          }
        });
  }

  /** Like {@link #every}, but not now. */
  default void afterEvery(long millis, Runnable task) {
    after(millis, () -> every(millis, task));
  }

  /** Continues, on this loop, when {@code future} is complete. */
  default <T> void when(
      CompletableFuture<T> future, Consumer<T> succeeded, Consumer<Throwable> failed) {
    future.whenComplete(
        (value, failure) ->
            execute(
                () -> {
                  if (failure == null) {
                    succeeded.accept(value);
                  } else {
                    failed.accept(RpcException.cause(failure));
                  }
                }));
  }

  /**
   * Starts {@code work} on this loop. A {@link Refusal} or a {@link
   * io.ringstream.platform.rpc.RpcException} goes to the caller. Any other failure, at once or in a
   * later stage of the future, stops the node, because the work may have left this loop's state
   * half changed.
   */
  default <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> work) {
    var result = new CompletableFuture<T>();
    execute(() -> runInto(result, work));
    return result;
  }

  /** Like {@link #submit}, for a caller that is on this loop already. */
  default <T> void runInto(CompletableFuture<T> result, Supplier<CompletableFuture<T>> work) {
    try {
      work.get()
          .whenComplete(
              (value, failure) -> {
                if (failure == null) {
                  result.complete(value);
                } else {
                  failOrStop(result, RpcException.cause(failure));
                }
              });
    } catch (Refusal | RpcException expected) {
      result.completeExceptionally(expected);
    }
  }

  private void failOrStop(CompletableFuture<?> result, Throwable failure) {
    if (failure instanceof Refusal || failure instanceof RpcException) {
      result.completeExceptionally(failure);
    } else {
      // A future swallows what its callbacks throw, so this needs a task of its own.
      execute(
          () -> {
            throw new IllegalStateException("a later stage of a request failed", failure);
          });
    }
  }

  /**
   * Like {@link #submit}, for work that changes no state. A bug in it fails only this request: if
   * it stopped the node, a client that retried one question would stop every node in turn. A failed
   * disk still stops the node.
   */
  default <T> CompletableFuture<T> submitReadOnly(Supplier<CompletableFuture<T>> work) {
    var result = new CompletableFuture<T>();
    execute(
        () -> {
          try {
            Futures.relay(work.get(), result);
          } catch (UncheckedIOException diskFailed) {
            throw diskFailed;
          } catch (RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  /** Completes, on this loop, after {@code millis}. */
  default CompletableFuture<RpcRequest.Done> pause(long millis) {
    var over = new CompletableFuture<RpcRequest.Done>();
    after(millis, () -> over.complete(RpcRequest.Done.DONE));
    return over;
  }
}
