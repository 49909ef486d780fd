package io.ringstream.shard.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.directory.LabelLookupClient;
import io.ringstream.forest.BundleLabelResolver;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.forest.LabelCache;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ViewMemory;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.ShardMessages.Feed;
import io.ringstream.shard.protocol.ShardMessages.FeedResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Serves a head's request for links: it reads some slices of a shard, resolves their labels in the
 * directory, and replies with the links that the retired stages do not make redundant. It keeps
 * nothing between requests except a cache of directory entries.
 */
final class RingFeedService {
  private static final int MAX_FEED_SLICES = 16;
  private static final long MAX_READ_MILLIS = 300;

  private final LabelLookupClient live;
  private final LabelLookupClient rebuild;
  private final EventLoop workers;
  private final MetadataCache metadataCache;
  private final Function<Feed, FeedSlice> reader;
  private final ForestMemoryLimits limits;
  private final Map<Long, LabelCache> caches = new HashMap<>();

  RingFeedService(
      LoopRpc feed,
      EventLoop workers,
      LoopRpc scan,
      MetadataCache metadataCache,
      Function<Feed, FeedSlice> reader,
      ForestMemoryLimits limits) {
    this.live = new LabelLookupClient(feed, metadataCache, true);
    this.rebuild = new LabelLookupClient(scan, metadataCache, false);
    this.metadataCache = metadataCache;
    this.workers = workers;
    this.reader = reader;
    this.limits = limits;
    metadataCache.watch(feed.loop(), _ -> closeUnusedCaches());
  }

  /** Any thread may call. */
  CompletableFuture<FeedResponse> feed(Feed request) {
    LabelLookupClient directory = request.live() ? live : rebuild;
    EventLoop loop = directory.endpoint().loop();
    return read(
            request.live() ? workers : loop,
            request,
            new ArrayList<>(),
            loop.nowMillis() + MAX_READ_MILLIS)
        .thenCompose(feedSlices -> loop.submit(() -> resolve(directory, request, feedSlices)));
  }

  /** Reads one slice per task, so that the loop's other work is not starved. */
  private CompletableFuture<List<FeedSlice>> read(
      EventLoop loop, Feed request, List<FeedSlice> feedSlices, long untilMillis) {
    return loop.submit(
            () -> {
              FeedSlice next = reader.apply(request);
              feedSlices.add(next);
              boolean enough =
                  next.reached() == request.to()
                      || FeedSlice.labels(feedSlices)
                          >= Math.min(request.maxLabels(), limits.feedLabels())
                      || feedSlices.size() == MAX_FEED_SLICES
                      || loop.nowMillis() >= untilMillis;
              return enough
                  ? completedFuture(feedSlices)
                  : read(loop, request.startingAt(next.reached()), feedSlices, untilMillis);
            })
        // A replica that is behind, or has a gap, replies with what it has.
        .exceptionallyCompose(
            failure ->
                !feedSlices.isEmpty() && RpcException.cause(failure) instanceof RpcException
                    ? completedFuture(feedSlices)
                    : failedFuture(failure));
  }

  private CompletableFuture<FeedResponse> resolve(
      LabelLookupClient directory, Feed request, List<FeedSlice> feedSlices) {
    var resolver =
        new BundleLabelResolver(
            feedSlices.stream().map(FeedSlice::bundle).toList(),
            cache(request.ringEpoch().generation()),
            request.retired());
    return lookUp(directory, request, resolver).thenApply(_ -> FeedSlice.fed(feedSlices));
  }

  private static CompletableFuture<BundleLabelResolver> lookUp(
      LabelLookupClient directory, Feed request, BundleLabelResolver resolver) {
    long[] labels = resolver.nextLookup();
    if (labels.length == 0) {
      resolver.finish();
      return completedFuture(resolver);
    }
    return directory
        .lookUp(
            request.ringEpoch().generation(),
            labels,
            StageLookupRange.newestBefore(request.retired()))
        .thenCompose(
            found -> {
              resolver.accept(found);
              return lookUp(directory, request, resolver);
            });
  }

  private synchronized LabelCache cache(long generation) {
    closeUnusedCaches();
    ClusterMetadata metadata = metadataCache.metadata();
    ForestGeneration known =
        metadata
            .generation(generation)
            .orElseThrow(
                () -> RpcException.declined("this node's metadata has no such generation"));
    return caches.computeIfAbsent(
        generation,
        _ ->
            new LabelCache(
                new ViewMemory(metadata).labelCacheBytes(known, limits.labelCacheBytes())));
  }

  private synchronized void closeUnusedCaches() {
    ClusterMetadata metadata = metadataCache.metadata();
    for (long generation : List.copyOf(caches.keySet())) {
      if (metadata.generation(generation).isEmpty()) {
        requireNonNull(caches.remove(generation)).close();
      }
    }
  }
}
