package io.ringstream.query.stages;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Refusal;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.query.stages.GroupListingScan.Found;
import io.ringstream.query.stages.GroupListingScan.Page;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Goes through the stages once for the largest groups. The histogram says how small a set can be
 * passed over, and when nothing larger is left to find; so if time runs out, the first part of the
 * answer is still sure.
 */
final class LargestGroupsQuery {
  private static final int STAGES_AT_ONCE = 8;

  private final GroupListingScan groupScan;
  private final long[] counted;
  private final long floor;
  private final int wanted;
  private final BooleanSupplier hasTime;
  private List<Found> best = List.of();
  private int nextStage;
  private int stagesLeft;

  /** Groups smaller than {@code floor} are left out. */
  LargestGroupsQuery(
      StageAndShardReader queryContext,
      GroupSizeHistogram histogram,
      long floor,
      int limit,
      BooleanSupplier hasTime) {
    this.groupScan =
        new GroupListingScan(
            queryContext,
            histogram.builder(),
            histogram.moment(),
            () -> Refusal.unavailable("The groups changed too fast to be listed. Ask again."));
    this.counted = histogram.groups();
    this.floor = floor;
    long candidates = LongStream.of(counted).skip(GroupSizeHistogram.bucket(floor)).sum();
    this.wanted = (int) Math.min(limit, candidates);
    this.hasTime = hasTime;
    this.nextStage = histogram.builder();
    this.stagesLeft = histogram.builder() + 1;
  }

  CompletableFuture<Answer.Groups> find() {
    ReadView at = groupScan.queryContext().readView();
    return Futures.all(Stream.generate(this::takeStage).limit(STAGES_AT_ONCE).toList())
        .thenCompose(_ -> groupScan.name(best.subList(0, sure())))
        .thenApply(
            groups ->
                new Answer.Groups(
                    at.watermark(),
                    at.stale(),
                    at.mutes(),
                    groups,
                    stagesLeft > 0 && groups.size() < wanted,
                    null));
  }

  private CompletableFuture<Done> takeStage() {
    return nextStage < 0 ? completedFuture(Done.DONE) : search(nextStage--, 0);
  }

  private CompletableFuture<Done> search(int stage, long from) {
    if (from == Page.END) {
      stagesLeft--;
      return takeStage();
    }
    if (sure() == wanted || !hasTime.getAsBoolean()) {
      return completedFuture(Done.DONE);
    }
    return groupScan
        .groups(stage, from, minSize(), maxSize(), GroupListingScan.MAX_CANDIDATES)
        .thenCompose(
            page -> {
              keepBest(page.groups());
              return search(stage, page.next());
            });
  }

  private void keepBest(List<Found> groups) {
    best =
        Stream.concat(best.stream(), groups.stream())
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
    return Math.max(floor, GroupSizeHistogram.minSize(bucket));
  }

  /** No group that has yet to be found is larger than this. */
  private long maxSize() {
    long[] missing = counted.clone();
    best.forEach(group -> missing[GroupSizeHistogram.bucket(group.size())]--);
    return IntStream.range(0, missing.length)
        .filter(bucket -> missing[bucket] > 0)
        .mapToLong(GroupSizeHistogram::maxSize)
        .max()
        .orElse(0);
  }

  /** How many of the best so far can no longer be beaten. */
  private int sure() {
    long rival = stagesLeft == 0 ? 0 : maxSize();
    return (int) best.stream().filter(group -> group.size() >= rival).count();
  }
}
