package io.ringstream.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.dynatrace.hash4j.hashing.Hashing;
import io.ringstream.fair.Sender;
import io.ringstream.link.Batch;
import io.ringstream.net.Endpoint;
import io.ringstream.net.LeaderSearch;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.service.Cluster;
import io.ringstream.shard.ShardMessages.Save;
import io.ringstream.shard.ShardMessages.Saved;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Hands each batch to the leader of its shard. */
public final class Dispatch implements Cluster.Links {
  private final Endpoint endpoint;
  private final Briefing briefing;
  private final RandomGenerator random;
  private final Map<Integer, Way> ways = new HashMap<>();

  /** How batches get to one shard. */
  private record Way(LeaderSearch leader, Carpool carpool) {}

  public Dispatch(Endpoint endpoint, Briefing briefing, RandomGenerator random) {
    this.endpoint = endpoint;
    this.briefing = briefing;
    this.random = random;
  }

  /**
   * A retry must find its first try, so this never changes. A producer's sequences go round all the
   * shards, which spreads a hot one evenly and leaves each shard few of its batches to remember.
   */
  static int shardOf(Batch.Origin origin, int shards) {
    long start = Hashing.komihash5_0().hashCharsToLong(origin.producer()) >>> 2;
    return (int) ((start + origin.sequence()) % shards);
  }

  @Override
  public CompletableFuture<Long> save(Batch batch, long timeoutMillis) {
    long deadlineMillis = endpoint.loop().nowMillis() + timeoutMillis;
    return endpoint
        .loop()
        .submit(() -> dispatch(batch, deadlineMillis))
        .thenApply(Saved::watermark);
  }

  private CompletableFuture<Saved> dispatch(Batch batch, long deadlineMillis) {
    Plan plan = briefing.plan();
    Batch.Origin origin = batch.origin();
    int shard = origin == null ? anyShard(plan) : shardOf(origin, plan.shards().size());
    // Without an origin, a second try could count a second time.
    return wayTo(shard)
        .leader()
        .call(
            (node, _) ->
                send(
                    node,
                    shard,
                    batch.sender(),
                    Piece.split(batch, random.nextLong()),
                    deadlineMillis),
            origin != null,
            leftMillis(deadlineMillis));
  }

  private long leftMillis(long deadlineMillis) {
    return Math.max(1, deadlineMillis - endpoint.loop().nowMillis());
  }

  private Way wayTo(int shard) {
    return ways.computeIfAbsent(
        shard,
        _ ->
            new Way(
                new LeaderSearch(endpoint, () -> briefing.plan().placement(shard).holders()),
                new Carpool(endpoint)));
  }

  private int anyShard(Plan plan) {
    int shards = plan.shards().size();
    int first = random.nextInt(shards);
    return IntStream.range(first, first + shards)
        .map(shard -> shard % shards)
        .filter(shard -> briefing.ready().contains(plan.placement(shard).target().getFirst()))
        .findFirst()
        .orElse(first);
  }

  private CompletableFuture<Saved> send(
      int node, int shard, Sender sender, List<Piece> pieces, long deadlineMillis) {
    CompletableFuture<Saved> reply =
        wayTo(shard)
            .carpool()
            .send(node, new Save(shard, sender, pieces.getFirst(), leftMillis(deadlineMillis)));
    if (pieces.size() == 1) {
      return reply;
    }
    // The leader knows a retry by its first piece. The reply comes on the network's thread, and the
    // carpools are the loop's.
    return reply.thenComposeAsync(
        saved ->
            saved.watermark() > 0
                ? completedFuture(saved)
                : send(node, shard, sender, pieces.subList(1, pieces.size()), deadlineMillis),
        endpoint.loop());
  }
}
