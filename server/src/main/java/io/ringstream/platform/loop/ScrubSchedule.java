package io.ringstream.platform.loop;

import java.time.Duration;

/** When the passes of a scrub begin. */
public final class ScrubSchedule {
  /** Long enough to stay out of a recovery's way. */
  private static final long LATEST_START_MILLIS = Duration.ofMinutes(10).toMillis();

  private ScrubSchedule() {}

  /** The first pass comes early, since the node may be restarted before a whole period is over. */
  public static long firstDelayMillis(Duration every) {
    return Math.min(every.toMillis(), LATEST_START_MILLIS);
  }

  public static void repeat(EventLoop loop, Duration every, Runnable pass) {
    loop.after(firstDelayMillis(every), () -> loop.every(every.toMillis(), pass));
  }
}
