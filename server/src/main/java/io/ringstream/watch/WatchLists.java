package io.ringstream.watch;

import io.ringstream.net.Stored;
import org.jspecify.annotations.Nullable;

/** The two lists of a watch. Without {@code b}, a name in {@code a} matches if it is an entity. */
@Stored
public record WatchLists(NameList a, @Nullable NameList b) {
  public int names() {
    return a.size() + (b == null ? 0 : b.size());
  }

  public long bytes() {
    return a.utf8().length + (b == null ? 0L : b.utf8().length);
  }
}
