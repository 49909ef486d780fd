package io.ringstream.platform.rpc;

import java.util.function.BooleanSupplier;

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

  /** On a line where replies take this long, even a short one is too much. */
  public static final long SLOW_MILLIS = 1_000;

  private final int maxBytes;
  private final long slowMillis;
  private final BooleanSupplier givesWay;
  private int bytes;
  private long quickestMillis = SLOW_MILLIS;

  /**
   * Begins with short replies.
   *
   * @param slowMillis replies shrink when they take longer
   * @param givesWay whether rounds come first. They do in a large cluster, where some queue always
   *     holds them up. On a long line, short replies would crawl.
   */
  public ReplySize(long memoryBytes, long slowMillis, BooleanSupplier givesWay) {
    this.givesWay = givesWay;
    this.slowMillis = slowMillis;
    this.maxBytes = Math.clamp(memoryBytes, MIN_BYTES, MAX_BYTES);
    this.bytes = Math.min(maxBytes, SHORT_BYTES);
  }

  public int bytes() {
    return bytes;
  }

  /** For one request that takes the place of that many, and so queues no more than they would. */
  public int bytesInPlaceOf(int requests) {
    return givesWay.getAsBoolean() ? Math.min(maxBytes, requests * bytes) : bytes;
  }

  public int maxBytes() {
    return maxBytes;
  }

  public void replied(long tookMillis) {
    quickestMillis = Math.min(quickestMillis, tookMillis);
    if (isSlow(tookMillis)) {
      resize(bytes / 2);
    } else if (!givesWay.getAsBoolean()) {
      resize(tookMillis < slowMillis / 3 ? 2 * bytes : bytes + bytes / 4);
    } else if (bytes < SHORT_BYTES || tookMillis <= quickestMillis + QUEUED_MILLIS) {
      resize(bytes + bytes / 4);
    } else {
      resize(Math.max(SHORT_BYTES, bytes - bytes / 4));
    }
  }

  /** A quick refusal says nothing about the line. */
  public void failed(long tookMillis) {
    if (isSlow(tookMillis)) {
      resize(bytes / 4);
    }
  }

  private boolean isSlow(long tookMillis) {
    return tookMillis > (givesWay.getAsBoolean() ? SLOW_MILLIS : slowMillis);
  }

  private void resize(int wanted) {
    bytes = Math.clamp(wanted, MIN_BYTES, maxBytes);
  }
}
