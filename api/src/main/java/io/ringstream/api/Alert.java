package io.ringstream.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A watch's report that {@code a} was in one group with {@code b} at {@code watermark}.
 *
 * @param number counts from 1 without gaps, across all watches
 * @param a as it is in the watch's list, so it may be a pattern
 * @param b a target, or a neighbour if the watch alerts for each. Otherwise it is {@code null}, and
 *     the alert says that a link named {@code a}.
 * @param at when the cluster raised it
 * @param link a stored link that shows the match. It is {@code null} once a cut has dropped it, and
 *     for a watch with targets.
 */
public record Alert(
    long number,
    String watch,
    String a,
    @Nullable String b,
    long watermark,
    Instant at,
    @Nullable Link link) {
  public Alert(
      long number, String watch, String a, @Nullable String b, long watermark, Instant at) {
    this(number, watch, a, b, watermark, at, null);
  }

  /** What never changes about this alert. */
  public Alert withoutLink() {
    return new Alert(number, watch, a, b, watermark, at);
  }

  /**
   * Consecutive alerts, oldest first.
   *
   * @param oldest the lowest number that the cluster still keeps
   * @param newest the highest number so far, or 0
   */
  public record Page(List<Alert> alerts, long oldest, long newest) {}
}
