package io.ringstream.shard;

import io.ringstream.net.Endpoint;
import io.ringstream.plan.Briefing;
import io.ringstream.shard.ShardMessages.Fed;
import io.ringstream.shard.ShardMessages.Feed;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/** One loop's reels: one for each shard and generation that it has been asked to feed. */
final class Reels {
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
    briefing.watch(
        endpoint.loop(),
        plan -> reels.keySet().removeIf(key -> plan.generation(key.generation()).isEmpty()));
  }

  /** Any thread may call. */
  CompletableFuture<Fed> feed(Feed request) {
    return endpoint.loop().submit(() -> reelFor(request).feed(request));
  }

  private Reel reelFor(Feed request) {
    return reels.compute(
        new Key(request.shard(), request.layout().generation()),
        (key, last) ->
            last == null
                ? newReel(key.shard())
                : last.expects(request) ? last : last.replacement());
  }

  private Reel newReel(int shard) {
    var atlas = new Atlas(endpoint, briefing, () -> copies.apply(shard).store().end(), runLabels);
    return new Reel(endpoint.loop(), atlas, reader, runLabels);
  }
}
