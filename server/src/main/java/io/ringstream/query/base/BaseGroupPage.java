package io.ringstream.query.base;

import io.ringstream.model.Label;
import java.util.List;

/**
 * Some groups of a base. A page may be short, or even empty, without being the last.
 *
 * @param next the cursor of the next page, or {@link #END}
 */
public record BaseGroupPage(List<Group> groups, long next) {
  public static final long START = 0;
  public static final long END = -1;

  /** A listing from {@code cursor} begins with this group. */
  public record Group(Label label, long size, long cursor) {}
}
