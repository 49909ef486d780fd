package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of the feed of changes to groups.
 *
 * @param watermark the next page's {@code after}
 * @param steps oldest first. No group changes between two of them.
 */
public record Changes(long watermark, List<Step> steps) {
  public static final int USUAL_LIMIT = 100;
  public static final int MAX_LIMIT = 1_000;

  /** A step has at most this many groups and earlier groups together. */
  public static final int MAX_ROWS = 5_000;

  /**
   * The difference between the groups at two watermarks. It has either a gap, or the other two.
   *
   * @param omitted how many groups were left out, for want of room
   * @param groups those at {@code to} that were no group at {@code from}
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Step(
      long from,
      long to,
      @Nullable Gap gap,
      @Nullable Long omitted,
      @Nullable List<Group> groups) {}

  /**
   * One changed group.
   *
   * @param was the groups that its members were in before, the largest first
   * @param added its members that are new entities
   * @param links one to three of its links that arrived during the step
   */
  public record Group(String group, long size, List<Earlier> was, long added, List<Link> links) {}

  public record Earlier(String group, long size) {}

  /** Why the changes between two watermarks are unknown. */
  public enum Gap {
    /** The feed began, with its view or with an upgrade. */
    START,
    CUT,
    MUTE,
    TAGGING,
    REFRESH,
    REBUILD,
    /** More changed than could be noted. */
    OVERFLOW,
    /** The steps have made room for newer ones. */
    EXPIRED
  }
}
