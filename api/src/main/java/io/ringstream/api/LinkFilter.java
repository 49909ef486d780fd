package io.ringstream.api;

import org.jspecify.annotations.Nullable;

/**
 * Which links one question considers. It affects no other question.
 *
 * @param where a predicate as for a cut, or null for all links
 * @param muted whether muted links are included
 */
public record LinkFilter(@Nullable String where, boolean muted) {
  /** The links of the graph: all but the muted ones. */
  public static final LinkFilter NONE = new LinkFilter(null, false);

  public static LinkFilter where(String predicate) {
    return new LinkFilter(predicate, false);
  }
}
