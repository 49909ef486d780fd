package io.ringstream.watch;

/** How far the watches have been checked. */
public interface WatchProgress {
  /** Whether everything that matched that watch at that watermark has a committed alert. */
  boolean hasChecked(StoredWatch watch, long watermark);

  /** Checks up to that watermark without the usual pause. */
  void expedite(long watermark);

  /** Like {@link #hasChecked}, but no alert is waiting for the watch's rest to end either. */
  default boolean hasSettled(StoredWatch watch, long watermark) {
    return hasChecked(watch, watermark);
  }

  /**
   * Like {@link #expedite}, and that watch raises a waiting alert at once, since it would be lost.
   */
  default void settle(StoredWatch watch, long watermark) {
    expedite(watermark);
  }

  /** Whether it cannot be checked until its view has been built. */
  default boolean awaitsView(StoredWatch watch) {
    return false;
  }
}
