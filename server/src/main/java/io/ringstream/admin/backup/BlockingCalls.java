package io.ringstream.admin.backup;

import com.google.common.base.Throwables;
import io.ringstream.api.Refusal;
import io.ringstream.platform.rpc.RpcException;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Lets a thread that is no event loop wait for the cluster. An interrupt cancels the wait. */
public final class BlockingCalls {
  private static final int TRIES = 40;
  private static final long PAUSE_MILLIS = 250;

  private BlockingCalls() {}

  /**
   * Repeats an idempotent request while the cluster is busy or electing, for ten seconds or more.
   */
  public static <T> T call(Supplier<? extends Future<? extends T>> request) {
    for (int tries = 1; ; tries++) {
      try {
        return await(request.get());
      } catch (Refusal | RpcException failure) {
        if (tries == TRIES || !isTransient(failure)) {
          throw failure;
        }
      }
      sleep(PAUSE_MILLIS);
    }
  }

  public static boolean isTransient(RuntimeException failure) {
    return failure instanceof RpcException
        || (failure instanceof Refusal refusal && refusal.code().isTemporary());
  }

  /** Throws what the future failed with. */
  public static <T> T await(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException failed) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(failed.getCause()));
      throw new IllegalStateException(failed);
    } catch (InterruptedException _) {
      throw cancelled();
    }
  }

  public static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException _) {
      throw cancelled();
    }
  }

  private static CancellationException cancelled() {
    Thread.currentThread().interrupt();
    return new CancellationException();
  }
}
