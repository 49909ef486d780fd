package io.ringstream.watch;

import io.ringstream.platform.codec.StoredFormat;
import org.jspecify.annotations.Nullable;

/** The two lists of a watch. Without {@code b}, a name in {@code a} matches if it is an entity. */
@StoredFormat
public record WatchLists(PackedNameList a, @Nullable PackedNameList b) {
  public int names() {
    return a.size() + (b == null ? 0 : b.size());
  }

  public long bytes() {
    return a.utf8().length + (b == null ? 0L : b.utf8().length);
  }
}
