package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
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
 * @param path for a watch with targets, a short chain from {@code a} to {@code b} as the graph was
 *     when the alert was shown. It is null if none was sought, or found in time.
 * @param console where a path was sought, the address at which the console shows it
 */
public record Alert(
    long number,
    String watch,
    String a,
    @Nullable String b,
    long watermark,
    Instant at,
    @Nullable Link link,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Link> path,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String console) {
  public Alert(
      long number, String watch, String a, @Nullable String b, long watermark, Instant at) {
    this(number, watch, a, b, watermark, at, null, null, null);
  }

  public Alert withPath(@Nullable List<Link> links, String address) {
    return new Alert(number, watch, a, b, watermark, at, link, links, address);
  }

  /** Its link, or its path, or nothing. */
  public List<Link> evidence() {
    return link != null ? List.of(link) : Objects.requireNonNullElse(path, List.of());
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
