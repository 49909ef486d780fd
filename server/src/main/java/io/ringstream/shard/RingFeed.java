package io.ringstream.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.directory.DirectoryClient;
import io.ringstream.forest.BundleResolver;
import io.ringstream.forest.ForestLimits;
import io.ringstream.forest.LabelCache;
import io.ringstream.forest.StageRange;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.shard.ShardMessages.Fed;
import io.ringstream.shard.ShardMessages.Feed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Serves a head's request for links: it reads some stretches of a shard, resolves their labels in
 * the directory, and replies with the links that the retired stages do not make redundant. It keeps
 * nothing between requests except a cache of directory entries.
 */
final class RingFeed {
  private static final int MAX_STRETCHES = 16;
  private static final long MAX_READ_MILLIS = 300;

  private final DirectoryClient live;
  private final DirectoryClient rebuild;
  private final Briefing briefing;
  private final Function<Feed, Stretch> reader;
  private final ForestLimits limits;
  private final Map<Long, LabelCache> caches = new HashMap<>();

  RingFeed(
      Endpoint feed,
      Endpoint scan,
      Briefing briefing,
      Function<Feed, Stretch> reader,
      ForestLimits limits) {
    this.live = new DirectoryClient(feed, briefing, true);
    this.rebuild = new DirectoryClient(scan, briefing, false);
    this.briefing = briefing;
    this.reader = reader;
    this.limits = limits;
    briefing.watch(feed.loop(), _ -> closeUnusedCaches());
  }

  /** Any thread may call. */
  CompletableFuture<Fed> feed(Feed request) {
    DirectoryClient directory = request.live() ? live : rebuild;
    Loop loop = directory.endpoint().loop();
    return read(loop, request, new ArrayList<>(), loop.nowMillis() + MAX_READ_MILLIS)
        .thenCompose(stretches -> loop.submit(() -> resolve(directory, request, stretches)));
  }

  /** Reads one stretch a turn, so that the loop's other work gets its turns too. */
  private CompletableFuture<List<Stretch>> read(
      Loop loop, Feed request, List<Stretch> stretches, long untilMillis) {
    return loop.submit(
            () -> {
              Stretch next = reader.apply(request);
              stretches.add(next);
              boolean enough =
                  next.reached() == request.to()
                      || Stretch.labels(stretches)
                          >= Math.min(request.maxLabels(), limits.feedLabels())
                      || stretches.size() == MAX_STRETCHES
                      || loop.nowMillis() >= untilMillis;
              return enough
                  ? completedFuture(stretches)
                  : read(loop, request.startingAt(next.reached()), stretches, untilMillis);
            })
        // A replica that is behind, or has a gap, replies with what it has.
        .exceptionallyCompose(
            failure ->
                !stretches.isEmpty() && PeerFailure.cause(failure) instanceof PeerFailure
                    ? completedFuture(stretches)
                    : failedFuture(failure));
  }

  private CompletableFuture<Fed> resolve(
      DirectoryClient directory, Feed request, List<Stretch> stretches) {
    var resolver =
        new BundleResolver(
            stretches.stream().map(Stretch::bundle).toList(),
            cache(request.layout().generation()),
            request.retired());
    return lookUp(directory, request, resolver).thenApply(_ -> Stretch.fed(stretches));
  }

  private static CompletableFuture<BundleResolver> lookUp(
      DirectoryClient directory, Feed request, BundleResolver resolver) {
    long[] labels = resolver.nextLookup();
    if (labels.length == 0) {
      resolver.finish();
      return completedFuture(resolver);
    }
    return directory
        .lookUp(request.layout().generation(), labels, StageRange.newestBefore(request.retired()))
        .thenCompose(
            found -> {
              resolver.accept(found);
              return lookUp(directory, request, resolver);
            });
  }

  private synchronized LabelCache cache(long generation) {
    closeUnusedCaches();
    if (briefing.plan().generation(generation).isEmpty()) {
      throw PeerFailure.declined("this node's plan has no such generation");
    }
    return caches.computeIfAbsent(generation, _ -> new LabelCache(limits.labelCacheBytes()));
  }

  private synchronized void closeUnusedCaches() {
    Plan plan = briefing.plan();
    for (long generation : List.copyOf(caches.keySet())) {
      if (plan.generation(generation).isEmpty()) {
        requireNonNull(caches.remove(generation)).close();
      }
    }
  }
}
