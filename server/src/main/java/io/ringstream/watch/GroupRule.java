package io.ringstream.watch;

import org.jspecify.annotations.Nullable;

/**
 * What a watch on groups looks for: each change of one entity's group, or each group of some size.
 *
 * @param groupOf that entity, or null. The watch's first list has it, and the names that follow.
 * @param everySeconds the least time between two alerts about one of those names
 * @param minSize that size, or 0
 */
public record GroupRule(@Nullable String groupOf, int everySeconds, long minSize) {
  public boolean isBySize() {
    return groupOf == null;
  }
}
