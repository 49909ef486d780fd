package io.ringstream.question;

import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Refusal;
import io.ringstream.forest.Candidates;
import io.ringstream.forest.Census;
import io.ringstream.forest.Sets;
import io.ringstream.question.Canvass.Found;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Fills one page with groups up to some size, going from the last stage back to the head. */
final class SmallGroups {
  private final Witnesses witnesses;
  private final Seal seal;
  private final long maxSize;
  private final int limit;
  private final BooleanSupplier hasTime;
  private final List<Found> page = new ArrayList<>();

  /**
   * Where the listing goes on.
   *
   * <pre>
   * edition | stage i32 | block i32 | left i64 | builder i32 | its blocks i32 | its changes i64
   * </pre>
   *
   * @param left by the census, no more groups than this are still to come
   */
  private record Place(
      Edition edition, int stage, int block, long left, int builder, Census.Moment moment) {
    boolean isEnd() {
      return stage < 0 || left == 0;
    }

    Place at(int nextBlock, int listed) {
      return nextBlock == Candidates.END
          ? new Place(edition, stage - 1, 0, left - listed, builder, moment)
          : new Place(edition, stage, nextBlock, left - listed, builder, moment);
    }

    byte[] encode() {
      var out = ByteBuffer.allocate(Edition.BYTES + 32);
      edition.write(out).putInt(stage).putInt(block).putLong(left).putInt(builder);
      return out.putInt(moment.blocks()).putLong(moment.changes()).array();
    }

    static Place decode(ByteBuffer in) {
      return new Place(
          Edition.read(in),
          in.getInt(),
          in.getInt(),
          in.getLong(),
          in.getInt(),
          new Census.Moment(in.getInt(), in.getLong()));
    }
  }

  SmallGroups(Witnesses witnesses, long maxSize, int limit, BooleanSupplier hasTime) {
    this.witnesses = witnesses;
    this.seal = new Seal(witnesses.plan().key(), "groups " + maxSize);
    this.maxSize = maxSize;
    this.limit = limit;
    this.hasTime = hasTime;
  }

  CompletableFuture<Answer.Groups> first(Census census) {
    long atMost = LongStream.of(census.groups()).limit(Census.bucket(maxSize) + 1).sum();
    Edition edition = Edition.of(witnesses.vantage());
    return fill(
        new Place(edition, census.builder(), 0, atMost, census.builder(), census.moment()), limit);
  }

  CompletableFuture<Answer.Groups> next(String text, Freshness freshness) {
    Place place =
        Place.decode(Edition.requireAtHand(seal.open(text), witnesses.vantage(), freshness));
    return fill(place, limit);
  }

  /** Where later stages have joined most sets, each round takes twice as many as the last. */
  private CompletableFuture<Answer.Groups> fill(Place place, int candidates) {
    var canvass = new Canvass(witnesses, place.builder(), place.moment(), SmallGroups::forgotten);
    if (place.isEnd()) {
      return answer(canvass, place);
    }
    return canvass
        .groups(place.stage(), new Sets.Search(place.block(), 1, maxSize, candidates))
        .thenCompose(
            groups -> {
              Place after = take(groups, place);
              return page.size() < limit && hasTime.getAsBoolean()
                  ? fill(after, Math.min(2 * candidates, Canvass.MAX_CANDIDATES))
                  : answer(canvass, after);
            });
  }

  private Place take(Candidates groups, Place place) {
    int taken = Math.min(groups.count(), limit - page.size());
    for (int i = 0; i < taken; i++) {
      page.add(new Found(groups.label(i), groups.sizes()[i]));
    }
    return place.at(taken < groups.count() ? groups.roots()[taken] : groups.reached(), taken);
  }

  private CompletableFuture<Answer.Groups> answer(Canvass canvass, Place after) {
    return canvass
        .name(page)
        .thenApply(
            groups ->
                new Answer.Groups(
                    after.edition().watermark(),
                    after.edition().stale(),
                    witnesses.vantage().mutes(),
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
