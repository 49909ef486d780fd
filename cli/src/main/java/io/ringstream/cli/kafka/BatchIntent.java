package io.ringstream.cli.kafka;

/**
 * The messages from offset {@code first} until before {@code end} are this batch, for good.
 *
 * @param lastEpoch the leader's epoch of the last of them. If a broker has lost the end of its log,
 *     these offsets may hold other messages, and those have a later epoch.
 * @param token a fingerprint of the secret that the batch is sent with
 * @param madeMillis when it was first sent, or 0 if that was not recorded
 */
record BatchIntent(
    String producer,
    long sequence,
    long first,
    long end,
    int lastEpoch,
    String token,
    long madeMillis) {
  static final int ANY_EPOCH = Integer.MAX_VALUE;

  /** Whether the message is one of this batch's, and not one that has taken its offset. */
  boolean covers(Message message) {
    return message.offset() < end && message.record().leaderEpoch().orElse(0) <= lastEpoch;
  }
}
