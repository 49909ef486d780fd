package io.ringstream.controller.job;

import org.jspecify.annotations.Nullable;

/** The first and the latest report on some work, from which the time that is left follows. */
record WorkRate(long firstDone, long firstMillis, long done, long left) {
  static WorkRate of(@Nullable WorkRate earlier, long done, long left, long nowMillis) {
    // Work that has gone back to before the first report is measured anew.
    return earlier == null || done < earlier.firstDone
        ? new WorkRate(done, nowMillis, done, left)
        : new WorkRate(earlier.firstDone, earlier.firstMillis, done, left);
  }

  double share() {
    return done / (double) Math.max(1, done + left);
  }

  /** It grows while the work stands still. */
  @Nullable Long secondsLeft(long nowMillis) {
    return done == firstDone
        ? null
        : (long) Math.ceil((nowMillis - firstMillis) / 1_000.0 * left / (done - firstDone));
  }
}
