package io.ringstream.ring.head;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Chooses the replica of a shard from which a head fetches links. A round of fetches takes as long
 * as its slowest request, so it avoids nodes that have recently failed to reply.
 */
final class ReplicaSelector {
  /** This many links are a backlog, which any replica has had time to store. */
  static final long BACKLOG_LINKS = 16_384;

  static final long SHARE_LINKS = 2_000_000;
  static final long SHUN_MILLIS = 10_000;

  /**
   * A request that fails after this long counts as silence. A replica that merely lacks the links
   * replies much sooner.
   */
  private static final long SILENCE_MILLIS = 1_000;

  private final MetadataCache metadataCache;
  private final LongSupplier clock;
  private int[] refusals;
  private final Map<Integer, Long> silentAtMillis = new HashMap<>();

  /** The node to ask, and the position up to which to ask it for links. */
  record Source(int node, long to) {}

  ReplicaSelector(MetadataCache metadataCache, LongSupplier clock, int shards) {
    this.metadataCache = metadataCache;
    this.clock = clock;
    this.refusals = new int[shards];
  }

  /**
   * The leader is the first to have new links, and failing that the replicas take turns. But a head
   * would hold up a whole cut if it read history too, so two other replicas share its part. One
   * alone would have twice its share, and is not asked to.
   */
  Source choose(int shard, int leader, long from, long to) {
    ClusterMetadata metadata = metadataCache.metadata();
    List<Integer> replicas =
        metadata.slowLast(responsiveReplicas(metadata.placement(shard).holders(), leader));
    List<Integer> idle =
        replicas.stream()
            .filter(
                node ->
                    metadataCache.ready().contains(node)
                        && !metadata.isSlow(node)
                        && !isHead(metadata, node))
            .toList();
    if (to - from < BACKLOG_LINKS
        || refusals[shard] > 0
        || idle.size() < 2
        || idle.contains(leader)) {
      return new Source(replicas.get(refusals[shard] % replicas.size()), to);
    }
    long share = from / SHARE_LINKS;
    return new Source(
        idle.get((int) (share % idle.size())), Math.min(to, (share + 1) * SHARE_LINKS));
  }

  /** Notes that a request brought no links, and returns how many of that shard's were refused. */
  int failed(int shard, int node, long askedMillis) {
    if (clock.getAsLong() - askedMillis < SILENCE_MILLIS) {
      return refusals[shard]++;
    }
    silentAtMillis.put(node, clock.getAsLong());
    return refusals[shard];
  }

  void growTo(int shards) {
    refusals = Arrays.copyOf(refusals, shards);
  }

  /** The next watermark's links are asked of the leaders again. */
  void forgetRefusals() {
    Arrays.fill(refusals, 0);
  }

  /** Returns the replicas except those that were recently silent, unless that leaves none. */
  private List<Integer> responsiveReplicas(List<Integer> holders, int leader) {
    silentAtMillis.values().removeIf(at -> clock.getAsLong() - at >= SHUN_MILLIS);
    boolean allSilent = silentAtMillis.keySet().containsAll(holders);
    return holders.stream()
        .filter(node -> allSilent || !silentAtMillis.containsKey(node))
        .sorted(
            Comparator.<Integer, Boolean>comparing(node -> node != leader)
                .thenComparing(node -> !metadataCache.ready().contains(node)))
        .toList();
  }

  private static boolean isHead(ClusterMetadata metadata, int node) {
    return metadata.mainGenerations().stream().anyMatch(ring -> ring.head() == node);
  }
}
