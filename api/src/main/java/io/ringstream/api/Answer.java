package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A fact about the graph exactly as it was at one watermark. */
public sealed interface Answer {
  long watermark();

  boolean stale();

  /** The ids of the mutes in force at that watermark. */
  List<String> mutes();

  /**
   * An answer about a view. In JSON, the answer's own fields stand beside the other two.
   *
   * @param viewNow the value of {@code now} in the view's predicate, at the answer's watermark
   */
  record InView<A extends Answer>(@JsonUnwrapped A answer, String view, Instant viewNow)
      implements Answer {
    @Override
    public long watermark() {
      return answer.watermark();
    }

    @Override
    public boolean stale() {
      return answer.stale();
    }

    @Override
    public List<String> mutes() {
      return answer.mutes();
    }
  }

  /**
   * Whether a chain of links joins two entities.
   *
   * @param unknown the names asked about that no unmuted link names, here and in the other answers.
   *     If there are any, "not connected" may only mean that a name was misspelled.
   */
  record Connected(
      long watermark, boolean stale, List<String> mutes, boolean connected, List<String> unknown)
      implements Answer {}

  /**
   * Like {@link Connected}, and since when, by the times of the links.
   *
   * @param since the earliest time by which links join the two. It is null if they are not
   *     connected, if they are the same, or if the answer is not complete.
   * @param link has that time, and leaves the group that one of the two had before
   * @param complete false if the search ran out of time, or both those groups were too large
   */
  record When(
      long watermark,
      boolean stale,
      List<String> mutes,
      boolean connected,
      List<String> unknown,
      @Nullable Instant since,
      @Nullable Link link,
      boolean complete)
      implements Answer {}

  /**
   * How an entity's group grew, by the times of the links, oldest first.
   *
   * @param stoppedAt the time of the first event that is left out, if any is
   */
  record History(
      long watermark,
      boolean stale,
      List<String> mutes,
      List<Event> events,
      @Nullable Instant stoppedAt,
      List<String> unknown)
      implements Answer {}

  /**
   * A time at which a group grew to that size.
   *
   * @param joined up to 100 of the new members. The first event's include the entity itself.
   * @param link has that time, and leaves the group as it was before. The first names the entity.
   */
  record Event(Instant time, long size, List<String> joined, Link link) {}

  record Group(
      long watermark,
      boolean stale,
      List<String> mutes,
      @Nullable String group,
      long size,
      List<String> unknown)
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
      @Nullable String next,
      List<String> unknown)
      implements Answer {}

  /** The forest's chain of evidence, which may not be the shortest. Clients get a {@link Path}. */
  record Chain(
      long watermark,
      boolean stale,
      List<String> mutes,
      boolean connected,
      List<Link> links,
      boolean truncated,
      List<String> unknown)
      implements Answer {}

  /** The groups of many entities at one watermark, in the order asked. */
  record Lookup(long watermark, boolean stale, List<String> mutes, List<Entity> entities)
      implements Answer {}

  /** An entity and its group; {@code null} and 0 if no link names it. */
  record Entity(String entity, @Nullable String group, long size) {}

  /**
   * One page of a group's spanning tree. All pages together have each member once, and one link
   * fewer than members; a link may name members of other pages.
   */
  record Tree(
      long watermark,
      boolean stale,
      List<String> mutes,
      @Nullable String group,
      long size,
      List<String> members,
      List<Link> links,
      @Nullable String next)
      implements Answer {}

  /**
   * The largest groups, largest first, or one page of the small ones.
   *
   * @param truncated time ran out, so there may be fewer than were asked for; those given are right
   * @param next for small groups, the cursor of the next page
   */
  record Groups(
      long watermark,
      boolean stale,
      List<String> mutes,
      List<Listed> groups,
      boolean truncated,
      @Nullable String next)
      implements Answer {}

  /** A group, and a member by which to ask about it. */
  record Listed(String group, long size, String member) {}

  /** How many groups there are of each size, from 1 up to the bucket of the largest. */
  record Histogram(long watermark, boolean stale, List<String> mutes, List<Bucket> buckets)
      implements Answer {}

  /** Both sizes are included: 1, 2 to 3, 4 to 7, and so on. */
  record Bucket(long minSize, long maxSize, long groups) {}

  /**
   * The entities with most distinct neighbours, most first. Muted links are left out.
   *
   * @param approximate the counts are estimates, and an entity may be missing
   * @param sampledLinks how many links were counted
   */
  record Hubs(
      long watermark,
      boolean stale,
      List<String> mutes,
      boolean approximate,
      long sampledLinks,
      List<Hub> hubs)
      implements Answer {}

  /** An entity, its distinct neighbours in the sample, and an estimate of all its links. */
  record Hub(String entity, long neighbors, long links) {}

  /**
   * A chain of stored links between two entities.
   *
   * @param connected null if the search ended before it knew, which only a filter can cause
   * @param shortest no shorter chain exists; false if that is not proven, or there is no chain
   */
  record Path(
      long watermark,
      boolean stale,
      List<String> mutes,
      @Nullable Boolean connected,
      List<Link> links,
      boolean truncated,
      boolean shortest,
      List<String> unknown)
      implements Answer {}

  /**
   * One page of an entity's neighbours, in the order of their names. It may be short or empty.
   *
   * @param approximate only some links were counted, so counts may be low and neighbours missing.
   *     It is true only if the question allowed that.
   */
  record Neighbors(
      long watermark,
      boolean stale,
      List<String> mutes,
      List<Neighbor> neighbors,
      @Nullable String next,
      List<String> unknown,
      boolean approximate)
      implements Answer {
    /** An exact page. */
    public Neighbors(
        long watermark,
        boolean stale,
        List<String> mutes,
        List<Neighbor> neighbors,
        @Nullable String next,
        List<String> unknown) {
      this(watermark, stale, mutes, neighbors, next, unknown, false);
    }
  }

  /** A neighbour, the number of links with it in both directions, and the range of their times. */
  record Neighbor(String entity, long links, Instant first, Instant last) {
    /** Adds other links with the same neighbour. */
    public Neighbor plus(Neighbor other) {
      return new Neighbor(
          entity,
          links + other.links,
          first.isBefore(other.first) ? first : other.first,
          last.isAfter(other.last) ? last : other.last);
    }
  }

  /** One page of stored links. It may be short or empty. */
  record Links(
      long watermark, boolean stale, List<String> mutes, List<Link> links, @Nullable String next)
      implements Answer {}

  /**
   * The entities within some hops of one, nearest first.
   *
   * @param complete false if the limit or the time ran out; the rows are right all the same
   * @param links the stored links among these entities; null unless they were asked for
   * @param linksComplete false if there may be more of those; null unless they were asked for
   */
  record Reach(
      long watermark,
      boolean stale,
      List<String> mutes,
      List<Reached> entities,
      boolean complete,
      List<String> unknown,
      @Nullable List<Link> links,
      @Nullable Boolean linksComplete)
      implements Answer {
    /** An answer without links. */
    public Reach(
        long watermark,
        boolean stale,
        List<String> mutes,
        List<Reached> entities,
        boolean complete,
        List<String> unknown) {
      this(watermark, stale, mutes, entities, complete, unknown, null, null);
    }

    public Reach withLinks(List<Link> among, boolean areAll) {
      return new Reach(watermark, stale, mutes, entities, complete, unknown, among, areAll);
    }
  }

  /** An entity, its distance, and the one before it on a chain that short; null for the start. */
  record Reached(String entity, int hops, @Nullable String via) {}

  /**
   * The names that match a search.
   *
   * @param complete false if the limit or the time ran out
   */
  record Search(
      long watermark, boolean stale, List<String> mutes, List<String> entities, boolean complete)
      implements Answer {}
}
