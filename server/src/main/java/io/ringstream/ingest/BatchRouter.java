package io.ringstream.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.dynatrace.hash4j.hashing.Hashing;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.model.Batch;
import io.ringstream.platform.loop.LeaderClient;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.service.ClusterApi;
import io.ringstream.shard.protocol.BatchCoalescer;
import io.ringstream.shard.protocol.BatchFragment;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Routes each batch to the leader of its shard. */
public final class BatchRouter implements ClusterApi.Links {
  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final RandomGenerator random;
  private final PeriodicRelease deferred;
  private final Map<Integer, Route> ways = new HashMap<>();

  /** How batches get to one shard. */
  private record Route(LeaderClient leader, BatchCoalescer coalescer) {}

  public BatchRouter(
      LoopRpc endpoint, MetadataCache metadataCache, RandomGenerator random, InstantSource clock) {
    this.deferred = new PeriodicRelease(endpoint.loop(), clock);
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.random = random;
  }

  /**
   * Chooses a batch's shard. A retry must reach the same shard to be deduplicated, so this function
   * must never change. A producer's sequences go round all the shards, which spreads a hot one
   * evenly and leaves each shard few of its batches to remember.
   */
  static int shardOf(Batch.Origin origin, int shards) {
    long start = Hashing.komihash5_0().hashCharsToLong(origin.producer()) >>> 2;
    return (int) ((start + origin.sequence()) % shards);
  }

  @Override
  public CompletableFuture<Long> save(Batch batch, long timeoutMillis) {
    long deadlineMillis = endpoint.loop().nowMillis() + timeoutMillis;
    Supplier<CompletableFuture<Saved>> submit =
        () -> endpoint.loop().submit(() -> dispatch(batch, deadlineMillis));
    CompletableFuture<Saved> saved =
        batch.deferrable()
            ? completedFuture(submit).thenComposeAsync(Supplier::get, deferred)
            : submit.get();
    return saved.thenApply(Saved::watermark);
  }

  private CompletableFuture<Saved> dispatch(Batch batch, long deadlineMillis) {
    ClusterMetadata metadata = metadataCache.metadata();
    Batch.Origin origin = batch.origin();
    int shard = origin == null ? anyShard(metadata) : shardOf(origin, metadata.shards().size());
    // A batch without an origin cannot be deduplicated, so a retry could save it twice.
    return wayTo(shard)
        .leader()
        .call(
            (node, _) ->
                send(
                    node,
                    shard,
                    batch,
                    BatchFragment.split(batch, random.nextLong()),
                    deadlineMillis),
            origin != null,
            leftMillis(deadlineMillis));
  }

  private long leftMillis(long deadlineMillis) {
    return Math.max(1, deadlineMillis - endpoint.loop().nowMillis());
  }

  private Route wayTo(int shard) {
    return ways.computeIfAbsent(
        shard,
        _ ->
            new Route(
                new LeaderClient(
                    endpoint, () -> metadataCache.metadata().placement(shard).holders()),
                new BatchCoalescer(endpoint)));
  }

  private int anyShard(ClusterMetadata metadata) {
    int shards = metadata.shards().size();
    int first = random.nextInt(shards);
    return IntStream.range(first, first + shards)
        .map(shard -> shard % shards)
        .filter(
            shard -> metadataCache.ready().contains(metadata.placement(shard).target().getFirst()))
        .findFirst()
        .orElse(first);
  }

  private CompletableFuture<Saved> send(
      int node, int shard, Batch batch, List<BatchFragment> fragments, long deadlineMillis) {
    CompletableFuture<Saved> reply =
        wayTo(shard)
            .coalescer()
            .send(
                node,
                new Save(
                    shard,
                    batch.sender(),
                    fragments.getFirst(),
                    leftMillis(deadlineMillis),
                    fragments.stream().mapToLong(BatchFragment::links).sum(),
                    batch.waitedMillis()));
    if (fragments.size() == 1) {
      return reply;
    }
    // The leader recognizes a retry by its first fragment. The reply comes on the network's thread,
    // and the coalescers belong to the loop.
    return reply.thenComposeAsync(
        saved ->
            saved.watermark() > 0
                ? completedFuture(saved)
                : send(node, shard, batch, fragments.subList(1, fragments.size()), deadlineMillis),
        endpoint.loop());
  }
}
