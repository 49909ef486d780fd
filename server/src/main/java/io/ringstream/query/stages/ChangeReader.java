package io.ringstream.query.stages;

import static java.util.Comparator.comparingLong;

import io.ringstream.api.Changes;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ChangeMessages.ReadChanges;
import io.ringstream.controller.protocol.ChangeMessages.StoredStep;
import io.ringstream.controller.protocol.ChangeMessages.StoredSteps;
import io.ringstream.forest.ChangedGroup;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import io.ringstream.service.ChangeFeeds;
import io.ringstream.service.ReplyMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads steps from the controller, and their links from the shards. Any thread may call. */
public record ChangeReader(
    LoopRpc endpoint, MetadataCache metadataCache, ControllerClient controller)
    implements ChangeFeeds {
  private static final long READ_MILLIS = 2_500;
  private static final long METADATA_MILLIS = 1_000;

  /** A page ends with the step that brings it to this many links, since each may cost a chunk. */
  private static final int PAGE_LINKS = 1_000;

  private static final int BYTES_PER_ROW = 300;

  /** The heap for a page's links. A full step needs less, unless taggings have added many tags. */
  private static final long MAX_LINK_BYTES = 32 << 20;

  private static final Comparator<ChangedGroup> KEPT_FIRST =
      Comparator.comparing((ChangedGroup it) -> it.was().size() > 1)
          .thenComparingLong(ChangedGroup::size)
          .reversed();

  private record Shown(StoredStep step, List<ChangedGroup> groups, long omitted) {
    Stream<Long> links() {
      return groups.stream().flatMap(group -> group.links().stream());
    }

    /**
     * A step cannot be read in parts. So its groups keep one link each, and the least are omitted.
     */
    Shown within(int maxLinks) {
      if (links().count() <= maxLinks) {
        return this;
      }
      var kept =
          new HashSet<>(
              groups.stream().sorted(KEPT_FIRST).limit(maxLinks).map(ChangedGroup::id).toList());
      return new Shown(
          step,
          groups.stream()
              .filter(it -> kept.contains(it.id()))
              .map(it -> new ChangedGroup(it.id(), it.size(), it.was(), it.links().subList(0, 1)))
              .toList(),
          omitted + groups.size() - kept.size());
    }
  }

  @Override
  public CompletableFuture<Changes> read(
      @Nullable String view, long after, long minSize, int limit, ReplyMemory memory) {
    metadataCache.requireRestoredLinks();
    if (metadataCache.metadata().featureLevel() < FeatureLevels.THIRD) {
      throw new Refusal(Code.CONFLICT, "Run \"ringstream upgrade finalize\" first.");
    }
    var ask = new ReadChanges(view == null ? Forest.MAIN_VIEW : view, after, limit);
    return controller
        .call(ask, READ_MILLIS)
        .thenCompose(
            stored ->
                metadataCache
                    .await(
                        stored.metadataVersion(),
                        endpoint.loop(),
                        endpoint.loop().nowMillis() + METADATA_MILLIS)
                    .thenCompose(
                        metadata ->
                            endpoint
                                .loop()
                                .submitReadOnly(
                                    () ->
                                        page(
                                            shardsAt(metadata, stored, memory),
                                            stored,
                                            after,
                                            minSize,
                                            Integer.MAX_VALUE))));
  }

  /** Only the first step is cut down to {@code maxLinks}. A later one waits for the next page. */
  static CompletableFuture<Changes> page(
      StageAndShardReader shards, StoredSteps stored, long after, long minSize, int maxLinks) {
    var shown = new ArrayList<Shown>();
    var addresses = new ArrayList<Long>();
    while (shown.size() < stored.steps().size() && addresses.size() < PAGE_LINKS) {
      Shown next = show(stored.steps().get(shown.size()), minSize);
      if (shown.isEmpty()) {
        next = next.within(maxLinks);
      } else if (addresses.size() + next.links().count() > maxLinks) {
        break;
      }
      shards
          .memory()
          .add(
              BYTES_PER_ROW
                  * (1 + next.groups().stream().mapToLong(it -> 1 + it.was().size()).sum()));
      shown.add(next);
      next.links().forEach(addresses::add);
    }
    long watermark =
        shown.size() < stored.steps().size() ? shown.getLast().step().to() : stored.watermark();
    return shards
        .linksWithin(addresses, stored.readAt(), MAX_LINK_BYTES)
        .thenApply(
            links -> {
              Iterator<Link> next = links.iterator();
              return new Changes(
                  Math.max(after, watermark),
                  shown.stream().map(it -> describe(it, next)).toList());
            })
        .exceptionallyCompose(
            failure ->
                RpcException.cause(failure) instanceof StageAndShardReader.TooLong tooLong
                    ? page(shards, stored, after, minSize, tooLong.fewerThan(addresses.size()))
                    : CompletableFuture.failedFuture(failure));
  }

  private static Shown show(StoredStep step, long minSize) {
    Shown all =
        new Shown(step, ChangedGroup.decode(step.groups()), step.omitted())
            .within(Changes.MAX_ROWS);
    return new Shown(
        step, all.groups().stream().filter(it -> it.size() >= minSize).toList(), all.omitted());
  }

  private StageAndShardReader shardsAt(
      ClusterMetadata metadata, StoredSteps stored, ReplyMemory memory) {
    RingEpochId ring = metadata.forests().serving().ringEpochId();
    return new StageAndShardReader(
        endpoint,
        metadata,
        metadataCache.readiness(),
        new ReadView(
            stored.readAt(), false, List.of(), ring, stored.metadataVersion(), new long[0]),
        new StageClient(endpoint, metadataCache, ring),
        memory);
  }

  private static Changes.Step describe(Shown shown, Iterator<Link> links) {
    StoredStep step = shown.step();
    if (step.gap() != null) {
      return new Changes.Step(step.from(), step.to(), step.gap(), null, null);
    }
    var groups = new ArrayList<Changes.Group>();
    for (ChangedGroup group : shown.groups()) {
      groups.add(
          new Changes.Group(
              group.id().text(),
              group.size(),
              group.was().stream()
                  .sorted(comparingLong(ChangedGroup.Earlier::size).reversed())
                  .map(it -> new Changes.Earlier(it.id().text(), it.size()))
                  .toList(),
              group.added(),
              group.links().stream().map(_ -> links.next()).toList()));
    }
    return new Changes.Step(step.from(), step.to(), null, shown.omitted(), groups);
  }
}
