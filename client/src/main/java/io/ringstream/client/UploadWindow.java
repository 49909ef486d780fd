package io.ringstream.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Congestion control for the batches of one client: how many bytes may be on the network at once,
 * and how long a try may take. Tries that share a narrow path would otherwise all run out of time
 * together, again and again. As in TCP, quick replies widen the window and a timeout halves it.
 */
final class UploadWindow {
  private static final long MIN_BYTES = 256 << 10;
  private static final long FIRST_BYTES = 2 << 20;
  private static final long SLOWEST_BYTES_PER_SECOND = 4 << 10;

  /** What a node gives a body to arrive. */
  private static final long LONGEST_UPLOAD_NANOS = Duration.ofMinutes(1).toNanos();

  private final long replyNanos;
  private final Queue<Thread> waiting = new ArrayDeque<>();
  private long limitBytes = FIRST_BYTES;
  private long bytes;
  private long uploadNanos;
  private long progressNanos = System.nanoTime();

  UploadWindow(Duration replyLimit) {
    this.replyNanos = replyLimit.toNanos();
  }

  /**
   * Waits for room, first come first served. The wait is not held against {@code deadline} while
   * other batches get through.
   *
   * @return false if the deadline came first
   */
  synchronized boolean enter(int bodyBytes, RetryDeadline deadline) throws InterruptedException {
    long sinceNanos = System.nanoTime();
    waiting.add(Thread.currentThread());
    try {
      while (!Thread.currentThread().equals(waiting.peek())
          || (bytes > 0 && bytes + bodyBytes > limitBytes)) {
        if (deadline.leftNanos() <= 0) {
          return false;
        }
        NANOSECONDS.timedWait(this, deadline.leftNanos());
        if (progressNanos - sinceNanos > 0) {
          deadline.extend(progressNanos - sinceNanos);
          sinceNanos = progressNanos;
        }
      }
      bytes += bodyBytes;
      return true;
    } finally {
      waiting.remove(Thread.currentThread());
      notifyAll();
    }
  }

  synchronized void leave(int bodyBytes) {
    bytes -= bodyBytes;
    notifyAll();
  }

  /** The limit on one try: that on a reply, and time to upload once tries have run out of it. */
  synchronized long tryNanos(int bodyBytes) {
    long atSlowest = Duration.ofSeconds(bodyBytes / SLOWEST_BYTES_PER_SECOND).toNanos();
    return replyNanos + Math.min(uploadNanos, atSlowest);
  }

  /** A node has saved a batch that is still in the window, or has pushed back on it. */
  synchronized void gotThrough(int bodyBytes, long tookNanos) {
    progressNanos = System.nanoTime();
    if (tookNanos < replyNanos / 4) {
      limitBytes += 2 * bytes >= limitBytes ? bodyBytes : 0;
      uploadNanos = bodyBytes >= MIN_BYTES / 2 ? 0 : uploadNanos;
    }
  }

  synchronized void timedOut(long tookNanos) {
    limitBytes = Math.max(MIN_BYTES, limitBytes / 2);
    uploadNanos = Math.min(LONGEST_UPLOAD_NANOS, Math.max(uploadNanos, 2 * tookNanos - replyNanos));
  }
}
