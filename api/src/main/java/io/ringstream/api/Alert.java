package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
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
 * @param group for a watch on groups, the id of the group of {@code a}. It is null if {@code a} is
 *     no longer an entity.
 * @param size that group's size. It is null for the alerts of other watches.
 * @param was for a watch on an entity's group, that of its last alert about {@code a}, if any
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
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String console,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String group,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long size,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Group was) {
  /** A group's id and size; null and 0 for a name that is no entity. */
  public record Group(@Nullable String group, long size) {}

  public Alert(
      long number,
      String watch,
      String a,
      @Nullable String b,
      long watermark,
      Instant at,
      @Nullable Link link,
      @Nullable List<Link> path,
      @Nullable String console) {
    this(number, watch, a, b, watermark, at, link, path, console, null, null, null);
  }

  public Alert(
      long number, String watch, String a, @Nullable String b, long watermark, Instant at) {
    this(number, watch, a, b, watermark, at, null, null, null);
  }

  public Alert withPath(@Nullable List<Link> links, String address) {
    return new Alert(number, watch, a, b, watermark, at, link, links, address, group, size, was);
  }

  /** Its link, or its path, or nothing. */
  public List<Link> evidence() {
    return link != null ? List.of(link) : Objects.requireNonNullElse(path, List.of());
  }

  /** What never changes about this alert. */
  public Alert withoutLink() {
    return new Alert(number, watch, a, b, watermark, at, null, null, null, group, size, was);
  }

  /** What it says of {@code a}, as the end of a sentence. {@code shown} prints another name. */
  public String predicate(UnaryOperator<String> shown) {
    if (size == null) {
      return b == null ? "was seen" : "is connected to " + shown.apply(b);
    }
    String now =
        size == 0 ? "is in no group" : String.format(Locale.ROOT, "is in a group of %,d", size);
    return was == null ? now : String.format(Locale.ROOT, "%s, after %,d", now, was.size());
  }

  /** An alert about a group states these fields even if they are null, and no other alert does. */
  @JsonAnyGetter
  Map<String, @Nullable Object> nullsOfAGroup() {
    var nulls = new LinkedHashMap<String, @Nullable Object>();
    if (size != null && group == null) {
      nulls.put("group", null);
    }
    if (size != null && was == null) {
      nulls.put("was", null);
    }
    return nulls;
  }

  /**
   * Consecutive alerts, oldest first.
   *
   * @param oldest the lowest number that the cluster still keeps
   * @param newest the highest number so far, or 0
   */
  public record Page(List<Alert> alerts, long oldest, long newest) {}
}
