package io.ringstream.shard;

import io.ringstream.net.Endpoint;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.shard.ShardMessages.Fed;
import io.ringstream.shard.ShardMessages.Feed;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/** One loop's reels: one for each shard and generation that it has been asked to feed. */
final class Reels {
  /** A reel holds some megabytes, and one that is not asked has done, or has been passed over. */
  private static final long IDLE_MILLIS = 10_000;

  private final Endpoint endpoint;
  private final Briefing briefing;
  private final IntFunction<ShardMachine> copies;
  private final Function<Feed, Stretch> reader;
  private final int runLabels;
  private final Map<Key, Reel> reels = new HashMap<>();

  private record Key(int shard, long generation) {}

  Reels(
      Endpoint endpoint,
      Briefing briefing,
      IntFunction<ShardMachine> copies,
      Function<Feed, Stretch> reader,
      int runLabels) {
    this.endpoint = endpoint;
    this.briefing = briefing;
    this.copies = copies;
    this.reader = reader;
    this.runLabels = runLabels;
    endpoint
        .loop()
        .every(
            IDLE_MILLIS / 2,
            () -> reels.values().removeIf(reel -> reel.idleMillis() > IDLE_MILLIS));
  }

  /** Any thread may call. */
  CompletableFuture<Fed> feed(Feed request) {
    return endpoint.loop().submit(() -> reelFor(request).feed(request));
  }

  private Reel reelFor(Feed request) {
    // A node that feeds more shards than usual has no more memory for them.
    int labels = runLabels * Plan.COPIES / Math.max(Plan.COPIES, reels.size());
    return reels.compute(
        new Key(request.shard(), request.layout().generation()),
        (key, last) ->
            last == null
                ? newReel(key.shard(), labels)
                : last.expects(request) ? last : last.replacement(labels));
  }

  private Reel newReel(int shard, int labels) {
    var atlas = new Atlas(endpoint, briefing, () -> copies.apply(shard).store().end(), runLabels);
    return new Reel(endpoint.loop(), atlas, reader, labels);
  }
}
