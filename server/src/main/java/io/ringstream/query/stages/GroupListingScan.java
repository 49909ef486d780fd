package io.ringstream.query.stages;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.forest.GroupMemberRange;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.StageSetPage;
import io.ringstream.forest.StageSetScanner;
import io.ringstream.model.Label;
import io.ringstream.ring.protocol.RingMessages.FindSets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds the groups that a histogram counted. No single stage knows them: each has sets, and a set
 * is a group only if no later stage has it as a block.
 *
 * @param builder the stage that was the builder at the histogram, and {@code moment} where it stood
 * @param ifForgotten the failure when the builder can no longer look back as far as the histogram
 */
record GroupListingScan(
    StageAndShardReader queryContext,
    int builder,
    GroupSizeHistogram.SnapshotPoint moment,
    Supplier<RuntimeException> ifForgotten) {
  /** Bounds the messages, and what one visit costs a stage. */
  static final int MAX_CANDIDATES = 8192;

  /** A group that has no name yet. */
  record Found(Label label, long size) {}

  /** The groups among the next sets of one stage. */
  CompletableFuture<StageSetPage> groups(int stage, StageSetScanner.Search search) {
    return queryContext
        .stages()
        .read(stage, at -> new FindSets(at, stage == builder ? moment : null, search))
        .thenCompose(
            found -> {
              if (found.candidates() == null) {
                throw ifForgotten.get();
              }
              return stage == builder
                  ? completedFuture(found.candidates())
                  : unjoined(found.candidates(), stage);
            });
  }

  /** A group's label is one member's fingerprint, and the first stage to know that has its name. */
  CompletableFuture<List<Answer.Listed>> name(List<Found> groups) {
    long[] labels = Label.flatten(groups.stream().map(Found::label).toList());
    return queryContext
        .stages()
        .lookUp(labels, StageLookupRange.oldestBefore(builder + 1))
        .thenCompose(
            found ->
                names(
                    IntStream.range(0, groups.size())
                        .<GroupMemberRange>mapToObj(
                            i -> new GroupMemberRange.Run(found.stage(i), found.block(i), 1))
                        .toList()))
        .thenApply(
            names ->
                IntStream.range(0, groups.size())
                    .mapToObj(
                        i ->
                            new Answer.Listed(
                                groups.get(i).label().text(), groups.get(i).size(), names.get(i)))
                    .toList());
  }

  /** A set enters a later stage only to be joined to something, so then it is no group. */
  private CompletableFuture<StageSetPage> unjoined(StageSetPage sets, int stage) {
    StageClient stages = queryContext.stages();
    return stages
        .lookUp(sets.labels(), StageLookupRange.newestIn(stage + 1, builder))
        .thenCompose(
            later -> {
              StageSetPage left = only(sets, set -> !later.isFound(set));
              return stages
                  .lookUp(left.labels(), StageLookupRange.newestIn(builder, builder + 1))
                  .thenApply(
                      last ->
                          only(
                              left,
                              set -> !last.isFound(set) || last.block(set) >= moment.blocks()));
            });
  }

  private static StageSetPage only(StageSetPage sets, IntPredicate kept) {
    return sets.only(IntStream.range(0, sets.count()).filter(kept).toArray());
  }

  private CompletableFuture<List<String>> names(List<GroupMemberRange> blocks) {
    return new GroupMemberExpansion(queryContext.stages(), blocks.size(), false)
        .expand(blocks)
        .thenApply(
            memberRanges -> memberRanges.stream().map(GroupMemberRange.Entity.class::cast).toList())
        .thenCompose(
            entities ->
                queryContext
                    .bareLinks(entities.stream().map(GroupMemberRange.Entity::address).toList())
                    .thenApply(
                        links ->
                            IntStream.range(0, links.size())
                                .mapToObj(i -> entities.get(i).nameIn(links.get(i)))
                                .toList()));
  }
}
