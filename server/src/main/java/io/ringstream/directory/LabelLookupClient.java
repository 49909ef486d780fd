package io.ringstream.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.function.Predicate.not;

import com.google.common.collect.Sets;
import io.ringstream.directory.DirectoryMessages.LookUp;
import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks labels up in the directory. It runs on its endpoint's loop.
 *
 * @param avoided these nodes are asked last
 */
public record LabelLookupClient(
    LoopRpc endpoint, MetadataCache metadataCache, boolean live, List<Integer> avoided) {
  private static final long LIVE_TIMEOUT_MILLIS = 700;
  private static final long REBUILD_TIMEOUT_MILLIS = 10_000;

  /** A request gets time for every label to need a read from a cold disk. */
  private static final int LABELS_PER_MILLI = 4;

  public LabelLookupClient(LoopRpc endpoint, MetadataCache metadataCache, boolean live) {
    this(endpoint, metadataCache, live, List.of());
  }

  public LabelLookupClient avoiding(List<Integer> nodes) {
    return new LabelLookupClient(endpoint, metadataCache, live, nodes);
  }

  /**
   * Asks one replica of each partition, and the next if that one fails or is late.
   *
   * @param labels two longs each
   * @param range it must not reach beyond the retired stages
   */
  public CompletableFuture<LabelLookupResults> lookUp(
      long generation, long[] labels, StageLookupRange range) {
    var found = new LabelLookupResults(labels.length / 2);
    return new Lookup(
            generation, false, labels, range, (reply, places) -> found.merge(reply, places, range))
        .askAll()
        .thenApply(_ -> found);
  }

  /**
   * Like {@link #lookUp}, for the records of names.
   *
   * @param endEra the era after the last one to search; 1 searches only a base
   */
  public CompletableFuture<NameLookupResults> lookUpNames(
      long generation, long[] fingerprints, int endEra) {
    var found = new NameLookupResults(fingerprints.length / 2);
    return new Lookup(
            generation, true, fingerprints, StageLookupRange.oldestBefore(endEra), found::merge)
        .askAll()
        .thenApply(_ -> found);
  }

  /** The replicas of a partition, in the order in which to ask them. */
  public List<Integer> replicas(ForestGeneration generation, int partition) {
    HomeAssignment homes = generation.ring().homes();
    return metadataCache
        .metadata()
        .membership()
        .slowLast(generation.directory().replicas(partition))
        .stream()
        .sorted(
            Comparator.<Integer, Boolean>comparing(avoided::contains)
                .thenComparing(node -> homes != null && node != homes.node(partition))
                .thenComparing(metadataCache.readiness().bestFirst()))
        .toList();
  }

  /** One call of {@link #lookUp} or {@link #lookUpNames}. */
  private final class Lookup {
    private final long generationId;
    private final boolean names;
    private final long[] labels;
    private final StageLookupRange range;
    private final BiConsumer<byte[], int[]> replies;

    Lookup(
        long generationId,
        boolean names,
        long[] labels,
        StageLookupRange range,
        BiConsumer<byte[], int[]> replies) {
      this.generationId = generationId;
      this.names = names;
      this.labels = labels;
      this.range = range;
      this.replies = replies;
    }

    CompletableFuture<?> askAll() {
      return range.isEmpty()
          ? completedFuture(this)
          : ask(IntStream.range(0, labels.length / 2).toArray(), Set.of());
    }

    CompletableFuture<?> ask(int[] places, Set<Integer> failed) {
      ForestGeneration generation =
          metadataCache.metadata().forests().generation(generationId).orElse(null);
      if (generation == null || generation.directory().partitions().isEmpty()) {
        return failedFuture(RpcException.declined("this node's metadata has no such generation"));
      }
      DirectoryPartitioner partitioning = generation.directory().partitioning();
      var byNode = new TreeMap<Integer, IntStream.Builder>();
      var byPartition = new IntStream.@Nullable Builder[partitioning.partitions()];
      for (int place : places) {
        int partition = partitioning.ofLabel(labels[2 * place + 1]);
        IntStream.Builder group = byPartition[partition];
        if (group == null) {
          Optional<Integer> node =
              replicas(generation, partition).stream().filter(not(failed::contains)).findFirst();
          if (node.isEmpty()) {
            return failedFuture(
                RpcException.declined(
                    "no replica of directory partition " + partition + " answers"));
          }
          group = byNode.computeIfAbsent(node.get(), _ -> IntStream.builder());
          byPartition[partition] = group;
        }
        group.add(place);
      }
      return CompletableFuture.allOf(
          byNode.entrySet().stream()
              .map(
                  group ->
                      askNode(
                          generation, group.getKey(), group.getValue().build().toArray(), failed))
              .toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<?> askNode(
        ForestGeneration generation, int node, int[] places, Set<Integer> failed) {
      var packed = ByteBuffer.allocate(places.length * 2 * Long.BYTES);
      for (int place : places) {
        packed.putLong(labels[2 * place]).putLong(labels[2 * place + 1]);
      }
      long timeoutMillis =
          (live ? LIVE_TIMEOUT_MILLIS : REBUILD_TIMEOUT_MILLIS) * (1 + failed.size())
              + places.length / LABELS_PER_MILLI;
      return endpoint
          .call(
              node,
              new LookUp(
                  generationId,
                  generation.directory().lastRetired(),
                  names,
                  range,
                  packed.array(),
                  live,
                  timeoutMillis),
              timeoutMillis)
          .handle(
              (reply, failure) -> {
                if (failure != null) {
                  return ask(places, Sets.union(failed, Set.of(node)));
                }
                replies.accept(reply.entries(), places);
                return completedFuture(this);
              })
          .thenCompose(rest -> rest.thenApply(_ -> this));
    }
  }
}
