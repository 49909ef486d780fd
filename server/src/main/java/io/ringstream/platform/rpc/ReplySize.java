package io.ringstream.platform.rpc;

/**
 * How much a long transfer asks of its source at once. A round's letters wait behind its replies in
 * every queue that they share: the connection, the network's thread and the kernel. So replies grow
 * only while they come about as quickly as the quickest did, as in LEDBAT (RFC 6817). See
 * journal/cuts-beside-a-scan.md.
 */
public final class ReplySize {
  static final int MIN_BYTES = 1024;

  /** A shorter reply would cost more for being a message than for its bytes. */
  static final int SHORT_BYTES = 64 << 10;

  static final int MAX_BYTES = 1 << 20;

  /** A reply that takes so much longer than the quickest has waited in a queue. */
  static final long QUEUED_MILLIS = 25;

  /** If even the quickest reply takes so long, the line is far or narrow, and short ones crawl. */
  private static final long FAR_MILLIS = 100;

  /** On a line where replies take this long, even a short one is too much. */
  static final long SLOW_MILLIS = 1_000;

  private final int maxBytes;
  private final long slowMillis;
  private int bytes;
  private long quickestMillis = Long.MAX_VALUE;

  public ReplySize(long memoryBytes) {
    this(memoryBytes, SLOW_MILLIS);
  }

  /**
   * For a transfer that the ring itself waits for, and whose replies may take {@code slowMillis}.
   */
  public ReplySize(long memoryBytes, long slowMillis) {
    this.slowMillis = slowMillis;
    this.maxBytes = Math.clamp(memoryBytes, MIN_BYTES, MAX_BYTES);
    this.bytes = Math.min(maxBytes, SHORT_BYTES);
  }

  public int bytes() {
    return bytes;
  }

  public void replied(long tookMillis) {
    quickestMillis = Math.min(quickestMillis, tookMillis);
    if (tookMillis > slowMillis) {
      resize(bytes / 2);
    } else if (quickestMillis >= FAR_MILLIS) {
      resize(tookMillis < slowMillis / 3 ? 2 * bytes : bytes + bytes / 4);
    } else if (bytes < SHORT_BYTES || tookMillis <= quickestMillis + QUEUED_MILLIS) {
      resize(bytes + bytes / 4);
    } else {
      resize(Math.max(SHORT_BYTES, bytes - bytes / 4));
    }
  }

  /** A quick refusal says nothing about the line. */
  public void failed(long tookMillis) {
    if (tookMillis > slowMillis) {
      resize(bytes / 4);
    }
  }

  private void resize(int wanted) {
    bytes = Math.clamp(wanted, MIN_BYTES, maxBytes);
  }
}
