package io.ringstream.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A watch's report that {@code a} was in one group with {@code b} at {@code watermark}.
 *
 * @param number counts from 1 without gaps, across all watches
 * @param b {@code null} if the watch has no second list; the alert then says that {@code a} was an
 *     entity
 * @param at when the cluster raised it
 */
public record Alert(
    long number, String watch, String a, @Nullable String b, long watermark, Instant at) {
  /**
   * Consecutive alerts, oldest first.
   *
   * @param oldest the lowest number that the cluster still keeps
   * @param newest the highest number so far, or 0
   */
  public record Page(List<Alert> alerts, long oldest, long newest) {}
}
