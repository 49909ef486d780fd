package io.ringstream.query.stages;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.ringstream.api.Link;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Readiness;
import io.ringstream.model.HeapSize;
import io.ringstream.model.LinkAddress;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.query.base.BaseReader;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import io.ringstream.service.ReplyMemory;
import io.ringstream.shard.protocol.ShardMessages.Fetch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Gives one answer access to the stages and shards that hold its members and links.
 *
 * @param turn is awaited before a shard that ran out of time is asked for the rest of its links
 */
record StageAndShardReader(
    LoopRpc endpoint,
    ClusterMetadata metadata,
    Readiness readiness,
    ReadView readView,
    StageClient stages,
    ReplyMemory memory,
    Supplier<CompletableFuture<?>> turn) {
  private static final long CALL_MILLIS = 3_000;
  private static final int USUAL_LINK_BYTES = 400;
  private static final int MAX_FETCH_BYTES = 2 << 20;

  StageAndShardReader(
      LoopRpc endpoint,
      ClusterMetadata metadata,
      Readiness readiness,
      ReadView readView,
      StageClient stages,
      ReplyMemory memory) {
    this(endpoint, metadata, readiness, readView, stages, memory, () -> completedFuture(true));
  }

  StageAndShardReader yieldingTo(Supplier<CompletableFuture<?>> other) {
    return new StageAndShardReader(endpoint, metadata, readiness, readView, stages, memory, other);
  }

  /** Tries the shard's replicas in turn, those that are known to be ready first. */
  <R> CompletableFuture<R> askShard(int shard, RpcRequest<R> request) {
    return endpoint.callAny(metadata.readersOf(shard, readiness), request, CALL_MILLIS);
  }

  /** The links at those addresses, in the same order, with their tags as of that watermark. */
  CompletableFuture<List<Link>> links(List<Long> addresses, long watermark) {
    return linksWithin(addresses, watermark, Long.MAX_VALUE);
  }

  /**
   * Like {@link #links}, but fails with {@link TooLong} once they take more than that much heap.
   */
  CompletableFuture<List<Link>> linksWithin(List<Long> addresses, long watermark, long maxBytes) {
    return fetchAll(addresses, true, watermark, (_, link) -> link, maxBytes);
  }

  /** The links do not fit. Their memory has been given back. */
  static final class TooLong extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Some slack makes it likely that the next try is the last. */
    private static final double SLACK = 0.75;

    private final double share;

    private TooLong(double share) {
      super(null, null, false, false);
      this.share = share;
    }

    /** How many to ask for in place of that many. It is fewer, but at least one. */
    int fewerThan(int count) {
      return Math.max(1, (int) (count * share * SLACK));
    }
  }

  /** The links of one answer, as they arrive from the shards. */
  private static final class Arrived {
    final Map<Long, Link> links = new HashMap<>();
    final long maxBytes;
    final long maxFetchBytes;
    long bytes;

    Arrived(long maxBytes, int shards) {
      this.maxBytes = maxBytes;
      this.maxFetchBytes = Math.min(MAX_FETCH_BYTES, maxBytes / Math.max(1, shards));
    }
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
                List.of()),
        Long.MAX_VALUE);
  }

  BaseReader base() {
    return stages.base(this::bareLinks);
  }

  /** The names at those ends of links, in the same order. */
  CompletableFuture<List<String>> names(List<Long> addresses) {
    return bareLinks(addresses)
        .thenApply(
            links ->
                IntStream.range(0, links.size())
                    .mapToObj(
                        i ->
                            LinkAddress.isDst(addresses.get(i))
                                ? links.get(i).dst()
                                : links.get(i).src())
                    .toList());
  }

  private CompletableFuture<List<Link>> fetchAll(
      List<Long> addresses,
      boolean whole,
      long watermark,
      BiFunction<Long, Link, Link> keep,
      long maxBytes) {
    var positionsByShard = new TreeMap<Integer, TreeSet<Long>>();
    for (long address : addresses) {
      positionsByShard
          .computeIfAbsent(LinkAddress.shard(address), _ -> new TreeSet<>())
          .add(LinkAddress.position(address));
    }
    var found = new Arrived(maxBytes, positionsByShard.size());
    int count = positionsByShard.values().stream().mapToInt(Set::size).sum();
    var fetches = new ArrayList<CompletableFuture<Boolean>>();
    // All at once, so that a question that does not fit is refused before it has begun.
    memory.add((long) USUAL_LINK_BYTES * count);
    positionsByShard.forEach(
        (shard, positions) -> {
          for (List<Long> some : Iterables.partition(positions, Fetch.MAX_LINKS)) {
            var request =
                new Fetch(
                    shard,
                    Longs.toArray(some),
                    whole,
                    watermark,
                    readView.metadataVersion(),
                    USUAL_LINK_BYTES * some.size());
            fetches.add(fetch(request, keep, found));
          }
        });
    return Futures.all(fetches)
        .thenApply(
            _ -> {
              if (found.bytes > maxBytes) {
                memory.add(-found.bytes);
                throw new TooLong((double) maxBytes / found.bytes * found.links.size() / count);
              }
              return addresses.stream()
                  .map(at -> requireNonNull(found.links.get(LinkAddress.linkOf(at))))
                  .toList();
            });
  }

  /**
   * Adds some of one shard's links to {@code found}. The request's bytes have been reserved. If the
   * links are larger, the rest are asked for once there is memory for as many more of that size.
   */
  private CompletableFuture<Boolean> fetch(
      Fetch request, BiFunction<Long, Link, Link> keep, Arrived found) {
    long[] positions = request.positions();
    return askShard(request.shard(), request)
        .whenComplete((_, _) -> memory.add(-request.maxBytes()))
        .thenCompose(
            fetched -> {
              int count = fetched.links().size();
              long keptBytes = 0;
              for (int i = 0; i < count; i++) {
                long address = LinkAddress.of(request.shard(), positions[i]);
                Link kept = keep.apply(address, fetched.links().get(i));
                found.links.put(address, kept);
                keptBytes += HeapSize.of(kept);
              }
              found.bytes += keptBytes;
              int end = found.bytes > found.maxBytes ? count : positions.length;
              long[] rest = Arrays.copyOfRange(positions, count, end);
              int restBytes =
                  (int)
                      Math.min(
                          found.maxFetchBytes,
                          (keptBytes / count + USUAL_LINK_BYTES) * rest.length);
              memory.add(keptBytes + restBytes);
              if (rest.length == 0) {
                return completedFuture(true);
              }
              var next =
                  new Fetch(
                      request.shard(),
                      rest,
                      request.whole(),
                      request.watermark(),
                      request.metadataVersion(),
                      restBytes);
              boolean ranOutOfTime =
                  fetched.links().stream().mapToLong(HeapSize::of).sum() < request.maxBytes();
              return ranOutOfTime
                  ? turn.get().thenCompose(_ -> fetch(next, keep, found))
                  : fetch(next, keep, found);
            });
  }
}
