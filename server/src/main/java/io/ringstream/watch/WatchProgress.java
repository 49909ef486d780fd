package io.ringstream.watch;

/** How far the watches have been checked. */
public interface WatchProgress {
  /** Whether everything that matched that watch at that watermark has a committed alert. */
  boolean hasChecked(StoredWatch watch, long watermark);

  /** Checks up to that watermark without the usual pause. */
  void expedite(long watermark);

  /** Whether it cannot be checked until its view has been built. */
  default boolean awaitsView(StoredWatch watch) {
    return false;
  }
}
