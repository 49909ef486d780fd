package io.ringstream.job;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Link;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.controller.protocol.ControllerMessages.ReportTaggingCount;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.VanishedLinks;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.StringExpr;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the links of a tagging that needs no forest, as a dry run does, and reports each turn to
 * the controller. It works on the active controller's node, and a new leader counts from the start.
 */
final class TaggingCounter {
  private static final long CHECK_EVERY_MILLIS = 300;
  private static final long TIMEOUT_MILLIS = 3_000;

  private final EventLoop loop;
  private final MetadataCache metadataCache;
  private final LinkCounter links;
  private final ControllerClient controller;
  private final BooleanSupplier leads;
  private @Nullable Count reached;
  private boolean isBusy;

  /** The links in that tagging's scope, as they are at one watermark. */
  private record Count(JobRecord tagging, ReadResponse at, List<MatchTally> shards) {
    static Count empty(JobRecord tagging, ReadResponse at) {
      return new Count(
          tagging,
          at,
          LongStream.of(tagging.positions()).mapToObj(MatchTally.EMPTY::extendedTo).toList());
    }

    boolean isComplete() {
      return shards.stream().allMatch(MatchTally::isComplete);
    }

    /** The links that cannot take the tag are counted as a dry run counts the held ones. */
    ReportTaggingCount report() {
      long untaggable = sum(MatchTally::held);
      long read = sum(MatchTally::positionsRead);
      return new ReportTaggingCount(
          tagging.number(),
          at.watermark(),
          new JobMatchCounts(sum(MatchTally::matching) + untaggable, 0, untaggable),
          read,
          sum(MatchTally::to) - read);
    }

    private long sum(ToLongFunction<MatchTally> field) {
      return shards.stream().mapToLong(field).sum();
    }
  }

  TaggingCounter(
      EventLoop loop,
      MetadataCache metadataCache,
      LinkCounter links,
      ControllerClient controller,
      BooleanSupplier leads) {
    this.loop = loop;
    this.metadataCache = metadataCache;
    this.links = links;
    this.controller = controller;
    this.leads = leads;
  }

  void start() {
    metadataCache.watch(loop, _ -> check());
    loop.afterEvery(CHECK_EVERY_MILLIS, this::check);
  }

  private void check() {
    ClusterMetadata metadata = metadataCache.latest();
    if (!isBusy && metadata != null && leads.getAsBoolean()) {
      new JobQueue(metadata)
          .nextToCount()
          .filter(tagging -> tagging.state() instanceof JobRecord.Running)
          .ifPresent(tagging -> countOn(metadata, tagging));
    }
  }

  private void countOn(ClusterMetadata metadata, JobRecord tagging) {
    isBusy = true;
    // Later cuts wait for the tagging, so only the few before it can make it count again.
    CompletableFuture<Count> earlier =
        reached != null
                && reached.tagging().number() == tagging.number()
                && !VanishedLinks.anyAfter(metadata, reached.at().watermark())
            ? completedFuture(reached)
            : links.readPresent().thenApply(present -> Count.empty(tagging, present));
    loop.when(earlier.thenCompose(this::takeTurn), this::report, _ -> isBusy = false);
  }

  private CompletableFuture<Count> takeTurn(Count from) {
    if (from.isComplete()) {
      return completedFuture(from);
    }
    JobRecord tagging = from.tagging();
    Formula untaggable = hasNoRoomFor(requireNonNull(tagging.spec().tag()));
    return links
        .takeTurn(
            tagging.spec().formula(),
            untaggable,
            CountMatches.Only.MATCHES,
            from.shards(),
            from.at())
        .thenApply(shards -> new Count(tagging, from.at(), shards));
  }

  private void report(Count count) {
    reached = count;
    loop.when(
        controller.call(count.report(), TIMEOUT_MILLIS),
        _ -> {
          isBusy = false;
          if (!count.isComplete() || hasEnded(count.tagging())) {
            check();
          }
        },
        _ -> isBusy = false);
  }

  private boolean hasEnded(JobRecord tagging) {
    return metadataCache.metadata().jobs().between(tagging.number() - 1, tagging.number()).stream()
        .allMatch(JobRecord::hasEnded);
  }

  private static Formula hasNoRoomFor(String tag) {
    var tags = new IntExpr.TagCount(0, new Formula.Constant(true));
    var same = new IntExpr.TagCount(0, new Formula.OneOf(new StringExpr.Tag(0), List.of(tag)));
    return new Formula.And(
        List.of(
            new Formula.Less(new IntExpr.Whole(Link.MAX_TAGS_AFTER_TAGGINGS - 1), tags),
            new Formula.Equal(same, new IntExpr.Whole(0))));
  }
}
