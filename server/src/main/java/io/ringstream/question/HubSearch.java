package io.ringstream.question;

import io.ringstream.api.Answer;
import io.ringstream.net.Futures;
import io.ringstream.ring.RingMessages.Vantage;
import io.ringstream.shard.ShardMessages.CountNames;
import io.ringstream.shard.ShardMessages.NamesCounted;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the busiest entities. The forest keeps no counts, so each shard samples its links. Batches
 * are spread evenly over the shards, so what is busy in all is near the top in each.
 */
final class HubSearch {
  private static final long SAMPLE_MILLIS = 400;

  /** Each shard names this many times as many as are wanted, for those that it ranks too low. */
  private static final int MARGIN = 4;

  private static final int MIN_NAMES = 200;

  private HubSearch() {}

  static CompletableFuture<Answer.Hubs> find(Witnesses witnesses, long[] positions, int limit) {
    Vantage at = witnesses.vantage();
    List<CompletableFuture<NamesCounted>> shards =
        IntStream.range(0, positions.length)
            .mapToObj(
                shard ->
                    witnesses.askShard(
                        shard,
                        new CountNames(
                            shard,
                            witnesses.plan().placement(shard).epoch().number(),
                            positions[shard],
                            at.layout().generation(),
                            Math.max(MIN_NAMES, MARGIN * limit),
                            SAMPLE_MILLIS)))
            .toList();
    return Futures.all(shards).thenApply(counted -> merge(at, counted, limit));
  }

  private static Answer.Hubs merge(Vantage at, List<NamesCounted> shards, int limit) {
    var links = new HashMap<String, Long>();
    shards.forEach(shard -> shard.links().forEach((name, n) -> links.merge(name, n, Long::sum)));
    List<Answer.Hub> hubs =
        links.entrySet().stream()
            .sorted(
                Map.Entry.<String, Long>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .limit(limit)
            .map(hub -> new Answer.Hub(hub.getKey(), hub.getValue()))
            .toList();
    return new Answer.Hubs(
        at.watermark(),
        at.stale(),
        at.mutes(),
        !shards.stream().allMatch(NamesCounted::exact),
        shards.stream().mapToLong(NamesCounted::sampled).sum(),
        hubs);
  }
}
