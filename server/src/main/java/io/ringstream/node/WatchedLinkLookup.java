package io.ringstream.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import io.ringstream.shard.scan.ScanMessages.Budget;
import io.ringstream.shard.scan.ScanMessages.FindWatchedNames;
import io.ringstream.shard.scan.ScanMessages.FoundWatchedNames;
import io.ringstream.shard.scan.ScanMessages.Scope;
import io.ringstream.watch.GroupLookup.LinkSightings;
import io.ringstream.watch.IdentifiedNames;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Asks every shard for watched names, in its links at one watermark and after some jobs. */
record WatchedLinkLookup(
    LoopRpc endpoint, MetadataCache metadataCache, ReadView at, int jobsThrough) {
  /** Short, because the alerts that the forest has found wait for the replies. */
  private static final Budget BUDGET = new Budget(300, 0, false, LookupRequest.NO_TOKEN);

  /** Enough to send the longest list. A silent node's connection fails far sooner. */
  private static final long TIMEOUT_MILLIS = 15_000;

  CompletableFuture<LinkSightings> search(IdentifiedNames list, BitSet wanted, long[] from) {
    long[] bits = wanted.toLongArray();
    return Futures.all(
            IntStream.range(0, at.positions().length)
                .mapToObj(shard -> search(shard, list, bits, shard < from.length ? from[shard] : 0))
                .toList())
        .thenApply(this::combine);
  }

  private CompletableFuture<FoundWatchedNames> search(
      int shard, IdentifiedNames list, long[] wanted, long from) {
    var scope =
        new Scope(shard, at.positions()[shard], at.watermark(), at.metadataVersion(), null, true);
    if (from >= scope.end()) {
      return completedFuture(new FoundWatchedNames(new long[0], from, false));
    }
    return ask(new FindWatchedNames(scope, BUDGET, jobsThrough, from, list.id(), null, wanted))
        .thenCompose(
            reply ->
                reply.needsList()
                    ? ask(
                        new FindWatchedNames(
                            scope, BUDGET, jobsThrough, from, list.id(), list, wanted))
                    : completedFuture(reply));
  }

  private CompletableFuture<FoundWatchedNames> ask(FindWatchedNames request) {
    List<Integer> replicas =
        metadataCache.metadata().readersOf(request.scope().shard(), metadataCache.ready());
    return endpoint.callAny(replicas, request, TIMEOUT_MILLIS);
  }

  private LinkSightings combine(List<FoundWatchedNames> byShard) {
    var found = new BitSet();
    byShard.forEach(reply -> found.or(BitSet.valueOf(reply.found())));
    long[] reached = byShard.stream().mapToLong(FoundWatchedNames::reached).toArray();
    boolean isComplete =
        IntStream.range(0, reached.length).allMatch(i -> reached[i] >= at.positions()[i]);
    return new LinkSightings(at.watermark(), found, reached, isComplete);
  }
}
