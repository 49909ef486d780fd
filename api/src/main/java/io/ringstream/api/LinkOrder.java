package io.ringstream.api;

import java.util.Locale;

/** The order in which stored links are listed. */
public enum LinkOrder {
  /** Roughly as they arrived. This is the quickest way to read them all. */
  ARRIVAL,
  /** By their times, the oldest first. */
  OLDEST,
  /** By their times, the newest first. */
  NEWEST;

  /** The value of the parameter {@code order}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
