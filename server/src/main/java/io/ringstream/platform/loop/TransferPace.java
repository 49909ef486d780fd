package io.ringstream.platform.loop;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.platform.os.CoreLoad;
import io.ringstream.platform.os.ThreadPriorities;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes that a node sends for a new generation to what its core has time for. The
 * network's thread and the kernel have no low priority, so bytes at full speed would hold up every
 * round. Any thread may call. See journal/cuts-beside-a-scan.md.
 */
public final class TransferPace {
  /** For a node with several cores, and for the simulation. */
  public static final TransferPace UNLIMITED = new TransferPace(null);

  /** A build ends even on a full core. Between virtual machines, this takes a sixth of one. */
  static final double MIN_BYTES_PER_MILLI = 6_000;

  private static final double TARGET_PERCENT = 75;
  private static final double MAX_GROWTH = 16;
  private static final long SAMPLE_MILLIS = 200;

  /** One reply has this much time's bytes at most, so that a round's letters pass between two. */
  private static final long REPLY_MILLIS = 40;

  /** A reply that waited longer might find that its caller has given up. */
  private static final double MAX_WAIT_MILLIS = 3_000;

  private final @Nullable IntSupplier busyPercent;
  private long sampledMillis = Long.MIN_VALUE / 2;
  private long sentBytes;
  private double bytesPerMilli = Double.POSITIVE_INFINITY;
  private double freeAtMillis = Double.NEGATIVE_INFINITY;

  /** {@code busyPercent} is of the time since its last call. */
  TransferPace(@Nullable IntSupplier busyPercent) {
    this.busyPercent = busyPercent;
  }

  static TransferPace ofThisProcess() {
    if (!ThreadPriorities.SHARE_ONE_CORE) {
      return UNLIMITED;
    }
    var load = new CoreLoad(Path.of("/proc"));
    return new TransferPace(() -> load.sample().busyPercent());
  }

  /** The most that the next reply should have. */
  public synchronized int replyBytes(long nowMillis) {
    if (busyPercent != null && nowMillis - sampledMillis >= SAMPLE_MILLIS) {
      adapt(busyPercent.getAsInt(), nowMillis);
    }
    return (int) (bytesPerMilli * REPLY_MILLIS);
  }

  /** Completes with the reply, on that loop, when the replies before it have had their time. */
  public <R> CompletableFuture<R> release(EventLoop loop, R reply, long bytes) {
    long waitMillis = take(bytes, loop.nowMillis());
    return waitMillis == 0 ? completedFuture(reply) : loop.pause(waitMillis).thenApply(_ -> reply);
  }

  /** Returns how long a reply of that size must wait. */
  synchronized long take(long bytes, long nowMillis) {
    if (busyPercent == null) {
      return 0;
    }
    double waitMillis = Math.clamp(freeAtMillis - nowMillis, 0, MAX_WAIT_MILLIS);
    freeAtMillis = nowMillis + waitMillis + bytes / bytesPerMilli;
    sentBytes += bytes;
    return (long) waitMillis;
  }

  /** It counts all of the core's load as the transfers' own, and so never overshoots. */
  private void adapt(int percent, long nowMillis) {
    double growth = Math.min(MAX_GROWTH, TARGET_PERCENT / percent);
    double sent = Math.min(bytesPerMilli, (double) sentBytes / (nowMillis - sampledMillis));
    bytesPerMilli = Math.max(MIN_BYTES_PER_MILLI, Math.max(MIN_BYTES_PER_MILLI, sent) * growth);
    sampledMillis = nowMillis;
    sentBytes = 0;
  }
}
