package io.ringstream.service;

import io.ringstream.api.Changes;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The changes to the groups of the main forest, and of each view. */
public interface ChangeFeeds {
  /** Up to {@code limit} steps that end above {@code after}, without the smaller groups. */
  CompletableFuture<Changes> read(
      @Nullable String view, long after, long minSize, int limit, ReplyMemory memory);
}
