package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named forest over the links that match a predicate, which the cluster keeps current.
 *
 * @param refreshSeconds how often it is built again with a later {@code now}; null for never
 * @param now the value of {@code now} in its predicate; null unless it is ready
 * @param lagLinks saved links that its ring has yet to look at
 * @param diskBytes of all replicas together
 * @param memoryShares how many of the {@link #MEMORY_SHARES} it holds
 * @param progress from 0 to 1 while it is being built, for the first time or again
 * @param reason why it has failed, or what it is waiting for
 * @param owner the {@linkplain Identity#name name} of whoever created it, or was given it
 */
public record View(
    String id,
    State state,
    String where,
    @Nullable Long refreshSeconds,
    @Nullable Instant now,
    String createdBy,
    Instant createdAt,
    long links,
    long entities,
    long lagLinks,
    long diskBytes,
    int memoryShares,
    @Nullable Double progress,
    @Nullable String reason,
    String owner) {
  /** The memory for views is divided into this many shares, and each view needs at least one. */
  public static final int MEMORY_SHARES = 32;

  /** A ready view may return to building. A failed one stays failed until it is deleted. */
  public enum State {
    BUILDING,
    READY,
    FAILED
  }

  /**
   * What a view is made from.
   *
   * @param where a predicate as for a cut
   * @param owner gives the view to that token or person, which a hunter cannot do
   */
  public record Definition(
      String where,
      @Nullable Long refreshSeconds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String owner) {
    public Definition(String where, @Nullable Long refreshSeconds) {
      this(where, refreshSeconds, null);
    }

    public Definition ownedBy(@Nullable String name) {
      return new Definition(where, refreshSeconds, name);
    }
  }

  /** All views, in the order of their ids. */
  public record Listing(List<View> views) {}

  /** Without the owner. */
  public Definition definition() {
    return new Definition(where, refreshSeconds);
  }
}
