package io.ringstream.api;

/** How old a graph the asker accepts. */
public record Freshness(boolean allowStale, long minWatermark) {
  public static final Freshness FRESH = new Freshness(false, 0);
}
