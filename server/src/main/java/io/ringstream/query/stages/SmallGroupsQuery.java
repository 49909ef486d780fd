package io.ringstream.query.stages;

import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Refusal;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.model.CursorSigner;
import io.ringstream.query.stages.GroupListingScan.Found;
import io.ringstream.query.stages.GroupListingScan.Page;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Fills one page with groups up to some size, going from the last stage back to the head. */
final class SmallGroupsQuery {
  private final StageAndShardReader queryContext;
  private final CursorSigner seal;
  private final long maxSize;
  private final int limit;
  private final BooleanSupplier hasTime;
  private final List<Found> page = new ArrayList<>();

  /**
   * Where the listing goes on.
   *
   * <pre>
   * snapshot | stage i32 | place in it i64 | left i64 | builder i32 | its blocks i32 | its joins i32
   * | its zones of pieces i32 | its changes i64
   * </pre>
   *
   * @param left by the histogram, no more groups than this are still to come
   */
  private record Place(
      ListingSnapshot listingSnapshot,
      int stage,
      long from,
      long left,
      int builder,
      GroupSizeHistogram.SnapshotPoint moment) {
    boolean isEnd() {
      return stage < 0 || left == 0;
    }

    Place at(long next, int listed) {
      return next == Page.END
          ? new Place(listingSnapshot, stage - 1, 0, left - listed, builder, moment)
          : new Place(listingSnapshot, stage, next, left - listed, builder, moment);
    }

    byte[] encode() {
      var out = ByteBuffer.allocate(ListingSnapshot.BYTES + 44);
      listingSnapshot.write(out).putInt(stage).putLong(from).putLong(left).putInt(builder);
      out.putInt(moment.blocks()).putInt(moment.joins()).putInt(moment.pieceZones());
      return out.putLong(moment.changes()).array();
    }

    static Place decode(ByteBuffer in) {
      return new Place(
          ListingSnapshot.read(in),
          in.getInt(),
          in.getLong(),
          in.getLong(),
          in.getInt(),
          new GroupSizeHistogram.SnapshotPoint(
              in.getInt(), in.getInt(), in.getInt(), in.getLong()));
    }
  }

  SmallGroupsQuery(
      StageAndShardReader queryContext, long maxSize, int limit, BooleanSupplier hasTime) {
    this.queryContext = queryContext;
    this.seal = new CursorSigner(queryContext.metadata().key(), "groups " + maxSize);
    this.maxSize = maxSize;
    this.limit = limit;
    this.hasTime = hasTime;
  }

  CompletableFuture<Answer.Groups> first(GroupSizeHistogram histogram) {
    long atMost =
        LongStream.of(histogram.groups()).limit(GroupSizeHistogram.bucket(maxSize) + 1).sum();
    ListingSnapshot listingSnapshot = ListingSnapshot.of(queryContext.readView());
    return fill(
        new Place(
            listingSnapshot,
            histogram.builder(),
            0,
            atMost,
            histogram.builder(),
            histogram.moment()),
        limit);
  }

  CompletableFuture<Answer.Groups> next(String text, Freshness freshness) {
    Place place =
        Place.decode(ListingSnapshot.requireAtHand(seal.open(text), queryContext, freshness));
    return fill(place, limit);
  }

  /** Where later stages have joined most sets, each round takes twice as many as the last. */
  private CompletableFuture<Answer.Groups> fill(Place place, int candidates) {
    var groupScan =
        new GroupListingScan(
            queryContext, place.builder(), place.moment(), SmallGroupsQuery::forgotten);
    if (place.isEnd()) {
      return answer(groupScan, place);
    }
    return groupScan
        .groups(place.stage(), place.from(), 1, maxSize, candidates)
        .thenCompose(
            groups -> {
              Place after = take(groups, place);
              return page.size() < limit && hasTime.getAsBoolean()
                  ? fill(after, Math.min(2 * candidates, GroupListingScan.MAX_CANDIDATES))
                  : answer(groupScan, after);
            });
  }

  private Place take(Page found, Place place) {
    List<Found> groups = found.groups();
    int taken = Math.min(groups.size(), limit - page.size());
    page.addAll(groups.subList(0, taken));
    return place.at(taken < groups.size() ? groups.get(taken).place() : found.next(), taken);
  }

  private CompletableFuture<Answer.Groups> answer(GroupListingScan groupScan, Place after) {
    return groupScan
        .name(page)
        .thenApply(
            groups ->
                new Answer.Groups(
                    after.listingSnapshot().watermark(),
                    after.listingSnapshot().stale(),
                    queryContext.readView().mutes(),
                    groups,
                    !after.isEnd() && groups.size() < limit,
                    after.isEnd() ? null : seal.close(after.encode())));
  }

  private static Refusal forgotten() {
    return new Refusal(
        Code.CURSOR_EXPIRED,
        "Too many groups have changed since this listing began. Start again from the first page.");
  }
}
