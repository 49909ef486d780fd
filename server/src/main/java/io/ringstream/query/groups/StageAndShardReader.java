package io.ringstream.query.groups;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.ringstream.api.Link;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.model.LinkAddress;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import io.ringstream.shard.protocol.ShardMessages.Fetch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Gives one answer access to the stages and shards that hold its members and links. */
record StageAndShardReader(
    LoopRpc endpoint,
    ClusterMetadata metadata,
    Set<Integer> ready,
    ReadView readView,
    StageClient stages) {
  private static final long CALL_MILLIS = 3_000;

  /** Tries the shard's replicas in turn, those that are known to be ready first. */
  <R> CompletableFuture<R> askShard(int shard, RpcRequest<R> request) {
    List<Integer> replicas =
        metadata.slowLast(metadata.placement(shard).holders()).stream()
            .sorted(Comparator.comparing(node -> !ready.contains(node)))
            .toList();
    return endpoint.callAny(replicas, request, CALL_MILLIS);
  }

  /** The links at those addresses, in the same order, with their tags as of that watermark. */
  CompletableFuture<List<Link>> links(List<Long> addresses, long watermark) {
    return fetchAll(addresses, true, watermark, (_, link) -> link);
  }

  /**
   * Like {@link #links}, for when only the names at those ends are wanted. The other names are let
   * go as they arrive: full pages of long ones that wait for a slow shard would fill the heap.
   */
  CompletableFuture<List<Link>> bareLinks(List<Long> addresses) {
    var ends = new HashSet<>(addresses);
    return fetchAll(
        addresses,
        false,
        readView.watermark(),
        (at, link) ->
            new Link(
                ends.contains(at) ? link.src() : "",
                ends.contains(LinkAddress.dstOf(at)) ? link.dst() : "",
                link.time(),
                "",
                List.of()));
  }

  private CompletableFuture<List<Link>> fetchAll(
      List<Long> addresses, boolean whole, long watermark, BiFunction<Long, Link, Link> keep) {
    var positionsByShard = new TreeMap<Integer, TreeSet<Long>>();
    for (long address : addresses) {
      positionsByShard
          .computeIfAbsent(LinkAddress.shard(address), _ -> new TreeSet<>())
          .add(LinkAddress.position(address));
    }
    var fetches = new ArrayList<CompletableFuture<Map<Long, Link>>>();
    positionsByShard.forEach(
        (shard, positions) -> {
          for (List<Long> some : Iterables.partition(positions, Fetch.MAX_LINKS)) {
            fetches.add(
                fetch(
                    new Fetch(
                        shard, Longs.toArray(some), whole, watermark, readView.metadataVersion()),
                    keep));
          }
        });
    return Futures.all(fetches).thenApply(fetched -> inOrder(addresses, fetched));
  }

  /** Some of one shard's links, by their addresses. */
  private CompletableFuture<Map<Long, Link>> fetch(
      Fetch request, BiFunction<Long, Link, Link> keep) {
    long[] positions = request.positions();
    return askShard(request.shard(), request)
        .thenApply(
            fetched -> {
              var links = new HashMap<Long, Link>();
              for (int i = 0; i < positions.length; i++) {
                long address = LinkAddress.of(request.shard(), positions[i]);
                links.put(address, keep.apply(address, fetched.links().get(i)));
              }
              return links;
            });
  }

  private static List<Link> inOrder(List<Long> addresses, List<Map<Long, Link>> fetched) {
    var found = new HashMap<Long, Link>();
    fetched.forEach(found::putAll);
    return addresses.stream().map(at -> requireNonNull(found.get(LinkAddress.linkOf(at)))).toList();
  }
}
