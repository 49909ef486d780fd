package io.ringstream.query.links;

import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.shard.index.IndexMessages.IndexLag;
import io.ringstream.shard.index.IndexMessages.ReadIndexLag;
import io.ringstream.shard.scan.ScanService;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Chooses the replica of each shard that one question asks, by what it has indexed. */
final class ReplicaChoice {
  private static final long LAG_TIMEOUT_MILLIS = 300;

  /** A replica that lags is asked only after each of the others has failed this often. */
  private static final int FAILURES_FOR_LAG = 3;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final Map<Integer, Integer> failuresByNode = new HashMap<>();

  /**
   * For each shard whose replicas have been compared, the unindexed links of those that replied.
   */
  private final Map<Integer, Map<Integer, Long>> lagsByShard = new HashMap<>();

  ReplicaChoice(LoopRpc endpoint, MetadataCache metadataCache) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
  }

  /** The same replica each time while all is well, because it may have kept a partial count. */
  int best(int shard) {
    Map<Integer, Long> lags = lagsByShard.getOrDefault(shard, Map.of());
    long least = lags.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    ToLongFunction<Integer> excess =
        node -> (lags.getOrDefault(node, Long.MAX_VALUE) - least) / ScanService.FAR_BEHIND_LINKS;
    return readers(shard).stream()
        .min(
            Comparator.<Integer>comparingInt(
                    node ->
                        failuresByNode.getOrDefault(node, 0)
                            + (excess.applyAsLong(node) > 0 ? FAILURES_FOR_LAG : 0))
                .thenComparingLong(
                    node -> lags.getOrDefault(node, Long.MAX_VALUE) / ScanService.FAR_BEHIND_LINKS))
        .orElseThrow();
  }

  /** Returns how often that node has failed before. */
  int noteFailure(int node) {
    return failuresByNode.merge(node, 1, Integer::sum) - 1;
  }

  boolean hasCompared(int shard) {
    return lagsByShard.containsKey(shard);
  }

  /** Asks a shard's replicas how many of the links before {@code end} they have not indexed. */
  CompletableFuture<?> compare(int shard, long end) {
    var lags = new HashMap<Integer, Long>();
    return Futures.all(
            readers(shard).stream()
                .map(
                    node ->
                        endpoint
                            .call(node, new ReadIndexLag(shard, end), LAG_TIMEOUT_MILLIS)
                            .thenApply(IndexLag::links)
                            .exceptionally(_ -> Long.MAX_VALUE)
                            .thenApply(lag -> lags.merge(node, lag, Math::min)))
                .toList())
        .thenRun(() -> lagsByShard.put(shard, lags));
  }

  private List<Integer> readers(int shard) {
    return metadataCache.metadata().readersOf(shard, metadataCache.readiness());
  }
}
