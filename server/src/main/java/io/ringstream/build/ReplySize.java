package io.ringstream.build;

/**
 * How much a node's tasks of one build ask of a source at once. Replies begin short and grow while
 * they come quickly. A task goes on where the last one ended, since finding the size takes several
 * round trips.
 */
final class ReplySize {
  private static final int SHORT_REPLIES_PER_REPLY = 8;
  private static final int MIN_BYTES = 1024;
  private static final int MAX_BYTES = 1 << 20;

  /** Replies shrink when they take longer than this, to leave a slow network to the ring. */
  private static final long SLOW_REPLY_MILLIS = 1_000;

  private final int maxBytes;
  private int bytes;

  ReplySize(long taskMemoryBytes) {
    this.maxBytes = Math.clamp(taskMemoryBytes, MIN_BYTES, MAX_BYTES);
    this.bytes = Math.max(MIN_BYTES, maxBytes / SHORT_REPLIES_PER_REPLY);
  }

  int bytes() {
    return bytes;
  }

  int shortBytes() {
    return Math.max(MIN_BYTES, bytes / SHORT_REPLIES_PER_REPLY);
  }

  void adaptTo(long replyMillis) {
    long next = replyMillis > SLOW_REPLY_MILLIS ? bytes / 2 : bytes + bytes / 4L;
    bytes = Math.clamp(next, MIN_BYTES, maxBytes);
  }
}
