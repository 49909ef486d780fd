package io.ringstream.cli.send;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a followed log has been sent. It is stored before each batch leaves, with that batch, so
 * the next run sends the same bytes under the same sequence, and the cluster knows them for a
 * retry.
 *
 * @param places in the files that are open, oldest first
 * @param known null before the first batch, and in what 0.3.0 stored
 * @param resumedAt the {@code --resume-at} of the run that wrote this, or empty
 * @param open the last batch, until it is known to be saved
 */
record FollowState(
    int version,
    List<Place> places,
    @Nullable KnownFiles known,
    String resumedAt,
    @Nullable OpenBatch open) {
  static final int VERSION = 2;

  /**
   * @param token a fingerprint of the secret that the batch is sent with
   * @param madeMillis when it was first sent, or 0 if that was not recorded
   */
  record OpenBatch(String producer, long sequence, String token, long madeMillis, Excerpt excerpt) {
    /** In place of the token, once every try has been refused. Any token may then send it anew. */
    static final String SURELY_UNSAVED = "";

    OpenBatch surelyUnsaved() {
      return new OpenBatch(producer, sequence, SURELY_UNSAVED, madeMillis, excerpt);
    }
  }

  static FollowState at(List<Place> places, String resumedAt) {
    return new FollowState(VERSION, places, null, resumedAt, null);
  }

  FollowState knowing(@Nullable KnownFiles files) {
    return new FollowState(version, places, files, resumedAt, open);
  }

  FollowState with(@Nullable OpenBatch batch) {
    return new FollowState(version, places, known, resumedAt, batch);
  }
}
