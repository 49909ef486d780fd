package io.ringstream.query.stages;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.GroupMemberRange;
import io.ringstream.model.CursorSigner;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import io.ringstream.shard.read.WatermarkLinkReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lists a group's members. The last stage that knows the group lists its blocks; some are entities,
 * and some are sets, which earlier stages list in turn.
 *
 * <p>Every join put two lists end to end, so between each member and the next lies one tree link.
 * In a growth or a piece, each name has the link to its parent. With those links, the same
 * expansion lists the spanning tree.
 */
final class GroupMemberLister {
  /** A page has this many members, if its limit and the group allow, however long they take. */
  private static final int FIRST_PART = 1_000;

  private static final int MIN_PART = 250;

  private final StageAndShardReader queryContext;
  private final CursorSigner seal;
  private final int limit;
  private final boolean withTreeLinks;
  private final long startMillis;
  private final long untilMillis;

  /** A page ends before its limit if it is not full at {@code untilMillis}, by the loop's clock. */
  GroupMemberLister(
      StageAndShardReader queryContext,
      String entity,
      int limit,
      boolean withTreeLinks,
      long untilMillis) {
    this.queryContext = queryContext;
    this.seal =
        new CursorSigner(
            queryContext.metadata().key(), (withTreeLinks ? "tree " : "members ") + entity);
    this.limit = limit;
    this.withTreeLinks = withTreeLinks;
    this.startMillis = nowMillis();
    this.untilMillis = untilMillis;
  }

  CompletableFuture<Answer.Tree> first(EntityLookup seen) {
    ReadView at = queryContext.readView();
    if (!seen.isKnown()) {
      return completedFuture(
          new Answer.Tree(
              at.watermark(), at.stale(), at.mutes(), null, 0, List.of(), List.of(), null));
    }
    List<GroupMemberRange> all = List.of(GroupMemberExpansion.groupOf(seen, queryContext.stages()));
    return page(new GroupMemberCursor(ListingSnapshot.of(at), seen.id(), seen.size(), all));
  }

  CompletableFuture<Answer.Tree> next(String text, Freshness freshness) {
    GroupMemberCursor cursor =
        GroupMemberCursor.decode(
            ListingSnapshot.requireAtHand(seal.open(text), queryContext, freshness));
    if (withTreeLinks) {
      // Taggings leave the ring alone, but after many the earlier tags can no longer be told.
      WatermarkLinkReader.requireNoCutAfter(
          queryContext.metadata(), cursor.listingSnapshot().watermark());
    }
    return page(cursor);
  }

  private CompletableFuture<Answer.Tree> page(GroupMemberCursor cursor) {
    return fill(cursor, Math.min(limit, FIRST_PART), new ArrayList<>(), new ArrayList<>());
  }

  /** Adds {@code count} members to a page, and then more while it has room and there is time. */
  private CompletableFuture<Answer.Tree> fill(
      GroupMemberCursor cursor, int count, List<String> members, List<Link> links) {
    return new GroupMemberExpansion(queryContext, count, withTreeLinks)
        .expand(cursor.rest())
        .thenCompose(
            memberRanges -> {
              List<GroupMemberRange.Single> listed =
                  memberRanges.stream()
                      .takeWhile(GroupMemberRange.Single.class::isInstance)
                      .map(GroupMemberRange.Single.class::cast)
                      .toList();
              GroupMemberCursor after =
                  cursor.withRest(memberRanges.subList(listed.size(), memberRanges.size()));
              List<Long> addresses = listed.stream().map(GroupMemberRange.Single::address).toList();
              return (withTreeLinks
                      ? queryContext.links(addresses, cursor.listingSnapshot().watermark())
                      : queryContext.bareLinks(addresses))
                  .thenCompose(
                      fetched -> {
                        add(listed, fetched, members, links);
                        int more = after.rest().isEmpty() ? 0 : nextPart(members.size());
                        return more == 0
                            ? completedFuture(answer(members, links, after))
                            : fill(after, more, members, links);
                      });
            });
  }

  /** As many members as would take half of the time that is left, at the speed so far. */
  private int nextPart(int listed) {
    long now = nowMillis();
    if (now >= untilMillis) {
      return 0;
    }
    double inTime = listed / 2.0 * (untilMillis - now) / Math.max(1, now - startMillis);
    return Math.min(limit - listed, Math.max(MIN_PART, (int) inTime));
  }

  private long nowMillis() {
    return queryContext.endpoint().loop().nowMillis();
  }

  private static void add(
      List<GroupMemberRange.Single> listed,
      List<Link> fetched,
      List<String> members,
      List<Link> links) {
    for (int i = 0; i < listed.size(); i++) {
      if (listed.get(i) instanceof GroupMemberRange.Entity entity) {
        members.add(entity.nameIn(fetched.get(i)));
      } else {
        links.add(fetched.get(i));
      }
    }
  }

  private Answer.Tree answer(List<String> members, List<Link> links, GroupMemberCursor after) {
    return new Answer.Tree(
        after.listingSnapshot().watermark(),
        after.listingSnapshot().stale(),
        queryContext.readView().mutes(),
        after.group().text(),
        after.size(),
        members,
        links,
        after.rest().isEmpty() ? null : seal.close(after.encode()));
  }
}
