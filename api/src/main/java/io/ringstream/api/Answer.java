package io.ringstream.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A fact about the graph exactly as it was at one watermark. */
public sealed interface Answer {
  long watermark();

  boolean stale();

  /** The ids of the mutes in force at that watermark. */
  List<String> mutes();

  record Connected(long watermark, boolean stale, List<String> mutes, boolean connected)
      implements Answer {}

  record Group(long watermark, boolean stale, List<String> mutes, @Nullable String group, long size)
      implements Answer {}

  record Summary(
      long watermark,
      boolean stale,
      List<String> mutes,
      long links,
      long entities,
      long groups,
      long largest)
      implements Answer {}

  record Members(
      long watermark,
      boolean stale,
      List<String> mutes,
      @Nullable String group,
      long size,
      List<String> members,
      @Nullable String next)
      implements Answer {}

  /** One chain of evidence, which may not be the shortest. */
  record Chain(
      long watermark,
      boolean stale,
      List<String> mutes,
      boolean connected,
      List<Link> links,
      boolean truncated)
      implements Answer {}

  /** The groups of many entities at one watermark, in the order asked. */
  record Lookup(long watermark, boolean stale, List<String> mutes, List<Entity> entities)
      implements Answer {}

  /** An entity and its group; {@code null} and 0 if no link names it. */
  record Entity(String entity, @Nullable String group, long size) {}
}
