package io.ringstream.controller.protocol;

/**
 * The batches of a shard that end after {@code from}, and no later than {@code to}, have this
 * watermark.
 */
public record WatermarkRange(long from, long to, long watermark) {
  public boolean covers(long batchEnd) {
    return from < batchEnd && batchEnd <= to;
  }
}
