package io.ringstream.question;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Refusal;
import io.ringstream.forest.Candidates;
import io.ringstream.forest.Census;
import io.ringstream.forest.Sets;
import io.ringstream.net.Futures;
import io.ringstream.net.Request.Done;
import io.ringstream.question.Canvass.Found;
import io.ringstream.ring.RingMessages.Vantage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Goes through the stages once for the largest groups. The census says how small a set can be
 * passed over, and when nothing larger is left to find; so if time runs out, the first part of the
 * answer is still sure.
 */
final class LargestGroups {
  private static final int STAGES_AT_ONCE = 8;

  private final Canvass canvass;
  private final long[] counted;
  private final int wanted;
  private final BooleanSupplier hasTime;
  private List<Found> best = List.of();
  private int nextStage;
  private int stagesLeft;

  LargestGroups(Witnesses witnesses, Census census, int limit, BooleanSupplier hasTime) {
    this.canvass =
        new Canvass(
            witnesses,
            census.builder(),
            census.moment(),
            () -> Refusal.unavailable("The groups changed too fast to be listed. Ask again."));
    this.counted = census.groups();
    this.wanted = (int) Math.min(limit, LongStream.of(counted).sum());
    this.hasTime = hasTime;
    this.nextStage = census.builder();
    this.stagesLeft = census.builder() + 1;
  }

  CompletableFuture<Answer.Groups> find() {
    Vantage at = canvass.witnesses().vantage();
    return Futures.all(Stream.generate(this::takeStage).limit(STAGES_AT_ONCE).toList())
        .thenCompose(_ -> canvass.name(best.subList(0, sure())))
        .thenApply(
            groups ->
                new Answer.Groups(
                    at.watermark(), at.stale(), at.mutes(), groups, groups.size() < wanted, null));
  }

  private CompletableFuture<Done> takeStage() {
    return nextStage < 0 ? completedFuture(Done.DONE) : search(nextStage--, 0);
  }

  private CompletableFuture<Done> search(int stage, int fromBlock) {
    if (fromBlock == Candidates.END) {
      stagesLeft--;
      return takeStage();
    }
    if (sure() == wanted || !hasTime.getAsBoolean()) {
      return completedFuture(Done.DONE);
    }
    return canvass
        .groups(stage, new Sets.Search(fromBlock, minSize(), maxSize(), Canvass.MAX_CANDIDATES))
        .thenCompose(
            groups -> {
              keepBest(groups);
              return search(stage, groups.reached());
            });
  }

  private void keepBest(Candidates groups) {
    Stream<Found> more =
        IntStream.range(0, groups.count())
            .mapToObj(i -> new Found(groups.label(i), groups.sizes()[i]));
    best =
        Stream.concat(best.stream(), more)
            .sorted(comparingLong(Found::size).reversed())
            .limit(wanted)
            .toList();
  }

  private long minSize() {
    if (best.size() == wanted) {
      return best.getLast().size() + 1;
    }
    int bucket = counted.length;
    for (long larger = 0; larger < wanted; ) {
      larger += counted[--bucket];
    }
    return Census.minSize(bucket);
  }

  /** No group that has yet to be found is larger than this. */
  private long maxSize() {
    long[] missing = counted.clone();
    best.forEach(group -> missing[Census.bucket(group.size())]--);
    return IntStream.range(0, missing.length)
        .filter(bucket -> missing[bucket] > 0)
        .mapToLong(Census::maxSize)
        .max()
        .orElse(0);
  }

  /** How many of the best so far can no longer be beaten. */
  private int sure() {
    long rival = stagesLeft == 0 ? 0 : maxSize();
    return (int) best.stream().filter(group -> group.size() >= rival).count();
  }
}
