package io.ringstream.platform.raft;

import io.ringstream.platform.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Syncs a folder unless its modification time proves that it has not changed since the last sync.
 *
 * <p>File times are coarse, so two changes within one tick give the same time. A time is therefore
 * proof only once a sync has begun more than a tick after that time was first seen. The wait is
 * measured by a monotonic clock, because a file server's clock need not agree with this node's.
 */
final class FolderSync {
  private static final long FINE_TICK_NANOS = Duration.ofMillis(50).toNanos();

  /** Some file systems keep whole seconds, and some only every second one. */
  private static final long COARSE_TICK_NANOS = Duration.ofMillis(2_100).toNanos();

  private final Path folder;
  private final LongSupplier nanoClock;
  private @Nullable FileTime modified;
  private long firstSeenNanos;
  private boolean isProof;

  FolderSync(Path folder, LongSupplier nanoClock) {
    this.folder = folder;
    this.nanoClock = nanoClock;
  }

  /** Only one thread at a time may call. */
  void syncIfChanged() throws IOException {
    FileTime time = Files.getLastModifiedTime(folder);
    if (!time.equals(modified)) {
      modified = time;
      firstSeenNanos = nanoClock.getAsLong();
      isProof = false;
    }
    if (!isProof) {
      long tick =
          time.to(TimeUnit.NANOSECONDS) % 1_000_000_000 == 0 ? COARSE_TICK_NANOS : FINE_TICK_NANOS;
      boolean tickIsOver = nanoClock.getAsLong() - firstSeenNanos > tick;
      DurableFiles.syncDirectory(folder);
      isProof = tickIsOver;
    }
  }
}
