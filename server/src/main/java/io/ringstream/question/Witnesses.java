package io.ringstream.question;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.ringstream.api.Link;
import io.ringstream.forest.Address;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Futures;
import io.ringstream.net.Request;
import io.ringstream.plan.Plan;
import io.ringstream.ring.RingMessages.Vantage;
import io.ringstream.shard.ShardMessages.Fetch;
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

/** The stages and shards that hold the evidence for one answer. */
record Witnesses(
    Endpoint endpoint, Plan plan, Set<Integer> ready, Vantage vantage, StageClient stages) {
  private static final long CALL_MILLIS = 3_000;

  /** Tries the shard's copies in turn, those that are known to be ready first. */
  <R> CompletableFuture<R> askShard(int shard, Request<R> request) {
    List<Integer> copies =
        plan.slowLast(plan.placement(shard).holders()).stream()
            .sorted(Comparator.comparing(node -> !ready.contains(node)))
            .toList();
    return endpoint.callAny(copies, request, CALL_MILLIS);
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
        vantage.watermark(),
        (at, link) ->
            new Link(
                ends.contains(at) ? link.src() : "",
                ends.contains(Address.dstOf(at)) ? link.dst() : "",
                link.time(),
                "",
                List.of()));
  }

  private CompletableFuture<List<Link>> fetchAll(
      List<Long> addresses, boolean whole, long watermark, BiFunction<Long, Link, Link> keep) {
    var positionsByShard = new TreeMap<Integer, TreeSet<Long>>();
    for (long address : addresses) {
      positionsByShard
          .computeIfAbsent(Address.shard(address), _ -> new TreeSet<>())
          .add(Address.position(address));
    }
    var fetches = new ArrayList<CompletableFuture<Map<Long, Link>>>();
    positionsByShard.forEach(
        (shard, positions) -> {
          for (List<Long> some : Iterables.partition(positions, Fetch.MAX_LINKS)) {
            fetches.add(
                fetch(
                    new Fetch(shard, Longs.toArray(some), whole, watermark, vantage.planVersion()),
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
                long address = Address.of(request.shard(), positions[i]);
                links.put(address, keep.apply(address, fetched.links().get(i)));
              }
              return links;
            });
  }

  private static List<Link> inOrder(List<Long> addresses, List<Map<Long, Link>> fetched) {
    var found = new HashMap<Long, Link>();
    fetched.forEach(found::putAll);
    return addresses.stream().map(at -> requireNonNull(found.get(Address.linkOf(at)))).toList();
  }
}
