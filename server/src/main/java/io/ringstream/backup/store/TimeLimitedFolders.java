package io.ringstream.backup.store;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.ringstream.platform.disk.DiskCalls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Limits how long a call to a shared folder may take. On a mount whose server is gone, a call can
 * be neither ended nor interrupted, so each gets a thread that can be left behind.
 */
final class TimeLimitedFolders {
  /** While a call hangs, its folder gets only one more in this time. */
  private static final Duration PROBE_EVERY = Duration.ofMinutes(10);

  private final Duration limit;
  private final Cache<Path, Future<?>> hanging =
      CacheBuilder.newBuilder().expireAfterWrite(PROBE_EVERY).build();

  TimeLimitedFolders(Duration limit) {
    this.limit = limit;
  }

  <T> T call(Path root, Callable<T> access) throws IOException {
    Future<?> earlier = hanging.getIfPresent(root);
    if (earlier != null && !earlier.isDone()) {
      throw silent(root);
    }
    var task = new FutureTask<>(access);
    Thread.ofPlatform().daemon().name("backup-folder").start(() -> DiskCalls.onAnotherDisk(task));
    try {
      return task.get(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      hanging.put(root, task);
      throw silent(root);
    } catch (ExecutionException failed) {
      Throwable cause = Objects.requireNonNull(failed.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
  }

  private static BackupStoreException silent(Path root) {
    return BackupStoreException.temporary("The folder " + root + " does not respond.");
  }
}
