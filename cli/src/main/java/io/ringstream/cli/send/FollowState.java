package io.ringstream.cli.send;

import io.ringstream.ingest.format.BodyFormat;
import org.jspecify.annotations.Nullable;

/**
 * How far a followed log has been sent. It is stored before each batch leaves, with that batch, so
 * the next run sends the same bytes under the same sequence, and the cluster knows them for a
 * retry.
 *
 * @param place just after the last batch
 * @param layout null until the log has shown it
 * @param header the lines that describe the rows at that place
 * @param open the last batch, until it is known to be saved
 */
record FollowState(
    int version,
    FollowedLog.Place place,
    @Nullable Layout layout,
    String header,
    long line,
    @Nullable OpenBatch open) {
  static final int VERSION = 1;

  /** A log keeps its format through rotations. Zeek's may be JSON or not. */
  record Layout(BodyFormat format, boolean json) {}

  /** {@code token} is a fingerprint of the secret that the batch is sent with. */
  record OpenBatch(String producer, long sequence, String token, Excerpt excerpt) {}

  FollowState with(@Nullable OpenBatch batch) {
    return new FollowState(version, place, layout, header, line, batch);
  }
}
