package io.ringstream.gateway.admission;

/**
 * Limits the bodies that have been parsed and that the shards have not yet accepted. While the
 * shards are refusing batches, parsing more would be wasted work, and the node's stage may need
 * that time to catch up. Any thread may call.
 */
public final class AdaptiveIngestWindow {
  private static final long MIN_WINDOW_BYTES = 512 << 10;

  /** In a steady overload, one body in five is then parsed in vain. */
  private static final int GROWTH_ONE_IN = 4;

  /** A window that has grown to this is no limit at all. */
  private static final long WIDE_OPEN_BYTES = 16 << 20;

  private long windowBytes = WIDE_OPEN_BYTES;
  private long underwayBytes;

  public synchronized boolean isOpen() {
    return windowBytes == WIDE_OPEN_BYTES || underwayBytes < windowBytes;
  }

  public synchronized void sent(long bytes) {
    underwayBytes += bytes;
  }

  /**
   * Only backpressure narrows the window. A shard that is slow to elect must not hold up the rest.
   */
  public synchronized void ended(long bytes, boolean turnedAway) {
    windowBytes =
        Math.clamp(
            windowBytes + (turnedAway ? -bytes : bytes / GROWTH_ONE_IN),
            MIN_WINDOW_BYTES,
            WIDE_OPEN_BYTES);
    underwayBytes -= bytes;
  }
}
