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
  private final StageAndShardReader queryContext;
  private final CursorSigner seal;
  private final int limit;
  private final boolean withTreeLinks;

  GroupMemberLister(
      StageAndShardReader queryContext, String entity, int limit, boolean withTreeLinks) {
    this.queryContext = queryContext;
    this.seal =
        new CursorSigner(
            queryContext.metadata().key(), (withTreeLinks ? "tree " : "members ") + entity);
    this.limit = limit;
    this.withTreeLinks = withTreeLinks;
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
    return new GroupMemberExpansion(queryContext, limit, withTreeLinks)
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
                  .thenApply(fetched -> answer(listed, fetched, after));
            });
  }

  private Answer.Tree answer(
      List<GroupMemberRange.Single> listed, List<Link> fetched, GroupMemberCursor after) {
    var members = new ArrayList<String>();
    var links = new ArrayList<Link>();
    for (int i = 0; i < listed.size(); i++) {
      if (listed.get(i) instanceof GroupMemberRange.Entity entity) {
        members.add(entity.nameIn(fetched.get(i)));
      } else {
        links.add(fetched.get(i));
      }
    }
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
