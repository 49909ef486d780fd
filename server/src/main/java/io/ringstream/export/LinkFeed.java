package io.ringstream.export;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.primitives.Longs;
import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.api.NewLinks;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.FeedCursor;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ShardPositions;
import io.ringstream.model.NameHasher;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.query.groups.GroupQueryService;
import io.ringstream.query.groups.QuerySnapshot;
import io.ringstream.service.ReplyMemory;
import io.ringstream.shard.read.FeedPairs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves the stored links beyond a {@link FeedCursor}, a shard at a time. A cursor keeps its aim
 * until it has reached it, so a slow reader gets to a watermark too. Any thread may call.
 *
 * @param groups asks the main forest
 */
public record LinkFeed(LoopRpc endpoint, MetadataCache metadataCache, GroupQueryService groups) {
  private static final long MAX_CHARS = 1 << 20;

  /** Two keys, the fields' names, and the objects that hold them all. */
  private static final int BYTES_BESIDE_NAMES = 500;

  private static final int BYTES_PER_CHAR = 8;
  private static final long WORK_MILLIS = 1_000;
  private static final long CALL_MILLIS = 1_000;

  /** The forest is asked for every page, so that no cursor outlives a cut that was seen done. */
  CompletableFuture<NewLinks> page(
      @Nullable String view, String text, int limit, String token, ReplyMemory memory) {
    FeedCursor cursor = FeedCursor.parse(metadataCache.metadata().key(), view, text);
    return groups
        .askedBy(new ClientKey(token, ""), memory)
        .snapshot(List.of(), Freshness.FRESH)
        .thenCompose(
            at ->
                metadataCache
                    .await(
                        at.metadataVersion(),
                        endpoint.loop(),
                        endpoint.loop().nowMillis() + CALL_MILLIS)
                    .thenCompose(
                        metadata ->
                            endpoint
                                .loop()
                                .submitReadOnly(
                                    () -> new Page(metadata, cursor, at, limit, memory).readOn())));
  }

  private final class Page {
    private final ClusterMetadata metadata;
    private final FeedCursor cursor;
    private final FeedCursor.Aim aim;
    private final long generation;
    private final int limit;
    private final ReplyMemory memory;
    private final NameHasher hasher;
    private final long untilMillis = endpoint.loop().nowMillis() + WORK_MILLIS;
    private final List<Long> reached;
    private final List<NewLinks.Pair> links = new ArrayList<>();
    private long chars;
    private int shard;

    Page(
        ClusterMetadata metadata,
        FeedCursor cursor,
        QuerySnapshot at,
        int limit,
        ReplyMemory memory) {
      if (cursor.hasExpired(metadata)
          || !ShardPositions.hasReached(at.positions(), Longs.toArray(cursor.positions()))) {
        throw new Refusal(
            Code.CURSOR_EXPIRED,
            "A job, a view's refresh or a loss of links has changed the graph. Export it again.");
      }
      FeedCursor.Edition edition = cursor.edition();
      ForestGeneration serving =
          metadata.forests().forest(edition == null ? Forest.MAIN_VIEW : edition.view()).serving();
      if (serving == null) {
        throw Refusal.unavailable("The view gives no answers now. Ask again when it is ready.");
      }
      this.metadata = metadata;
      this.cursor = cursor;
      this.aim =
          // No page may name a watermark from before a cut, even one that dropped nothing.
          cursor.aim() != null
                  && metadata
                      .jobs()
                      .cutAfter(cursor.aim().watermark())
                      .filter(it -> it.kind() == Job.Kind.CUT)
                      .isEmpty()
              ? cursor.aim()
              : new FeedCursor.Aim(at.watermark(), Longs.asList(at.positions()));
      this.generation = serving.id();
      this.limit = limit;
      this.memory = memory;
      this.hasher = new NameHasher(metadata.key());
      this.reached = new ArrayList<>(cursor.positions());
      while (reached.size() < aim.positions().size()) {
        reached.add(0L);
      }
    }

    CompletableFuture<NewLinks> readOn() {
      while (shard < aim.positions().size() && reached.get(shard) >= aim.positions().get(shard)) {
        shard++;
      }
      boolean isAtAim = shard == aim.positions().size();
      if (isAtAim
          || links.size() >= limit
          || chars >= MAX_CHARS
          || endpoint.loop().nowMillis() >= untilMillis) {
        String next = cursor.at(reached, isAtAim ? null : aim).text(metadata.key());
        return completedFuture(new NewLinks(links, isAtAim ? aim.watermark() : null, next));
      }
      var request =
          new FeedPairs(
              generation,
              shard,
              reached.get(shard),
              aim.positions().get(shard),
              limit - links.size(),
              MAX_CHARS - chars);
      return ask(metadata.readersOf(shard, metadataCache.readiness()), request)
          .thenCompose(pairs -> endpoint.loop().submitReadOnly(() -> take(pairs)));
    }

    private CompletableFuture<NewLinks> take(FeedPairs.Pairs pairs) {
      long more = pairs.names().stream().mapToLong(String::length).sum();
      memory.add(BYTES_PER_CHAR * more + BYTES_BESIDE_NAMES * (pairs.names().size() / 2L));
      chars += more;
      for (int at = 0; at < pairs.names().size(); at += 2) {
        String src = pairs.names().get(at);
        String dst = pairs.names().get(at + 1);
        links.add(new NewLinks.Pair(src, dst, hasher.of(src).text(), hasher.of(dst).text()));
      }
      reached.set(shard, pairs.reached());
      return readOn();
    }

    private CompletableFuture<FeedPairs.Pairs> ask(List<Integer> replicas, FeedPairs request) {
      return endpoint
          .peers()
          .call(replicas.getFirst(), request, CALL_MILLIS)
          .exceptionallyCompose(
              failure -> {
                if (!(RpcException.cause(failure) instanceof RpcException)) {
                  return failedFuture(failure);
                }
                return replicas.size() > 1
                    ? ask(replicas.subList(1, replicas.size()), request)
                    : failedFuture(
                        Refusal.unavailable(
                            "No replica of shard "
                                + request.shard()
                                + " can be read now. Ask again."));
              });
    }
  }
}
