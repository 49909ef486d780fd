package io.ringstream.query.stages;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.GroupMemberRange;
import io.ringstream.model.CursorSigner;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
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
  /** The members of a page that would not be full in time. */
  private static final int SHORT_PAGE = 1_000;

  /**
   * The heap for the links of a tree's page. A full page needs less, unless they have many tags.
   */
  private static final long MAX_TREE_BYTES = 8 << 20;

  private final StageAndShardReader queryContext;
  private final CursorSigner seal;
  private final int limit;
  private final boolean withTreeLinks;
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
    return limit <= SHORT_PAGE
        ? expand(cursor, limit).thenCompose(ranges -> name(queryContext, cursor, ranges))
        : new LargePage(cursor).read();
  }

  /**
   * Reads the full page in one pass. If that takes long, a short page is read beside it, and is the
   * answer only if the full one has not come when time is up.
   */
  private final class LargePage {
    private final EventLoop loop = queryContext.endpoint().loop();
    private final GroupMemberCursor cursor;

    /** Both are cancelled at the answer, so that their timers do not keep it in memory. */
    private final CompletableFuture<?> takesLong = loop.pause(leftMillis() / 4);

    private final CompletableFuture<?> timeIsUp = loop.pause(leftMillis());

    /** What the full page waits for before it asks a slow shard for more. */
    private CompletableFuture<?> turn = completedFuture(true);

    LargePage(GroupMemberCursor cursor) {
      this.cursor = cursor;
    }

    CompletableFuture<Answer.Tree> read() {
      var page = new CompletableFuture<Answer.Tree>();
      CompletableFuture<Answer.Tree> shortPage =
          takesLong.thenCompose(_ -> readShort()).thenCombine(timeIsUp, (read, _) -> read);
      shortPage.thenAccept(page::complete);
      Futures.relay(
          expand(cursor, limit)
              .thenCompose(ranges -> name(queryContext.yieldingTo(() -> turn), cursor, ranges))
              .exceptionallyCompose(
                  failure -> takesLong.isDone() ? shortPage : failedFuture(failure)),
          page);
      page.whenComplete(
          (_, _) -> {
            turn = failedFuture(RpcException.declined("the page has ended"));
            takesLong.cancel(false);
            timeIsUp.cancel(false);
          });
      return page;
    }

    private CompletableFuture<Answer.Tree> readShort() {
      return expand(cursor, SHORT_PAGE)
          .thenCompose(
              ranges -> {
                CompletableFuture<Answer.Tree> named = name(queryContext, cursor, ranges);
                turn = turn.thenCompose(_ -> named.handle((_, _) -> true));
                return named;
              });
    }

    private long leftMillis() {
      return Math.max(0, untilMillis - loop.nowMillis());
    }
  }

  private CompletableFuture<List<GroupMemberRange>> expand(GroupMemberCursor cursor, int count) {
    return new GroupMemberExpansion(queryContext, count, withTreeLinks).expand(cursor.rest());
  }

  /** Makes a page of the single members with which the ranges begin, or of as many as fit. */
  private CompletableFuture<Answer.Tree> name(
      StageAndShardReader reader, GroupMemberCursor cursor, List<GroupMemberRange> ranges) {
    List<GroupMemberRange.Single> listed =
        ranges.stream()
            .takeWhile(GroupMemberRange.Single.class::isInstance)
            .map(GroupMemberRange.Single.class::cast)
            .toList();
    GroupMemberCursor after = cursor.withRest(ranges.subList(listed.size(), ranges.size()));
    List<Long> addresses = listed.stream().map(GroupMemberRange.Single::address).toList();
    return (withTreeLinks
            ? reader.linksWithin(addresses, cursor.listingSnapshot().watermark(), MAX_TREE_BYTES)
            : reader.bareLinks(addresses))
        .thenApply(fetched -> answer(listed, fetched, after))
        .exceptionallyCompose(
            failure -> {
              if (!(RpcException.cause(failure) instanceof StageAndShardReader.TooLong tooLong)) {
                return failedFuture(failure);
              }
              long members =
                  listed.stream().filter(GroupMemberRange.Entity.class::isInstance).count();
              return expand(cursor, tooLong.fewerThan((int) members))
                  .thenCompose(fewer -> name(reader, cursor, fewer));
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
