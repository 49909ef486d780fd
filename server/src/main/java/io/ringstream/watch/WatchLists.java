package io.ringstream.watch;

import io.ringstream.platform.codec.StoredFormat;
import org.jspecify.annotations.Nullable;

/** The two lists of a watch. Without {@code b}, a name in {@code a} matches if it is an entity. */
@StoredFormat
public record WatchLists(PackedNameList a, @Nullable PackedNameList b) {
  public int names() {
    return a.size() + (b == null ? 0 : b.size());
  }

  /** Whether a name that matches the targets of {@code old} is sure to match these too. */
  boolean keepsTargetsOf(WatchLists old) {
    return b == null || (old.b != null && b.containsAll(old.b));
  }

  public long bytes() {
    return a.utf8().length + (b == null ? 0L : b.utf8().length);
  }
}
