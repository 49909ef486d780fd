package io.ringstream.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.github.luben.zstd.Zstd;
import io.ringstream.api.Alert;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ShardPositions;
import io.ringstream.model.LinkAddress;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.shard.scan.ScanMessages;
import io.ringstream.shard.scan.ScanMessages.Budget;
import io.ringstream.shard.scan.ScanMessages.FindLinksAt;
import io.ringstream.shard.scan.ScanMessages.FindWatchedNames;
import io.ringstream.shard.scan.ScanMessages.Scope;
import io.ringstream.watch.IdentifiedNames;
import io.ringstream.watch.LinkLookup;
import io.ringstream.watch.LinkWatches;
import io.ringstream.watch.Sighting;
import io.ringstream.watch.StoredAlert;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Asks one replica of every shard for the links that watches need. */
record WatchedLinkLookup(LoopRpc endpoint, MetadataCache metadataCache) implements LinkLookup {
  /** Short, because the alerts about new links wait for the searches of old ones. */
  private static final Budget BUDGET = new Budget(300, 128 << 10, false, LookupRequest.NO_TOKEN);

  /** The links of alerts have a share of their own, so that no reader can hold up a search. */
  private static final Budget EVIDENCE = new Budget(300, 0, false, "(alerts)");

  /** Enough to send the longest list. A silent node's connection fails far sooner. */
  private static final long TIMEOUT_MILLIS = 15_000;

  private static final long EVIDENCE_TIMEOUT_MILLIS = 1_500;

  /** So many requests with lists are in the controller's memory at once, for each search. */
  private static final int UPLOADS_AT_ONCE = 4;

  private static final int UPLOAD_BYTES = 1 << 20;
  private static final int MAX_UPLOADS_PER_SHARD = 64;

  @Override
  public CompletableFuture<LinkLookup.Found> search(
      LinkLookup.Extent at, LinkWatches watches, LinkLookup.Search search) {
    return search.names().isEmpty()
        ? completedFuture(new LinkLookup.Found(List.of(), search.to(), false))
        : new RunningSearch(this, at, watches, search).run();
  }

  /** Any thread may call. */
  @Override
  public CompletableFuture<List<Alert>> show(LinkLookup.Extent at, List<StoredAlert> alerts) {
    Map<Integer, List<Long>> byShard =
        alerts.stream()
            .filter(alert -> !alert.mayHaveLostItsLink(at.gaps()))
            .map(StoredAlert::link)
            .filter(Objects::nonNull)
            .distinct()
            .sorted()
            .collect(Collectors.groupingBy(LinkAddress::shard, TreeMap::new, Collectors.toList()));
    var links = new HashMap<Long, Link>();
    return endpoint
        .loop()
        .submit(
            () ->
                Futures.all(
                    byShard.entrySet().stream()
                        .map(
                            shard ->
                                read(
                                    scope(at, shard.getKey(), at.positions()),
                                    shard.getValue().stream()
                                        .mapToLong(LinkAddress::position)
                                        .toArray(),
                                    links))
                        .toList()))
        .exceptionallyCompose(
            _ ->
                failedFuture(
                    Refusal.unavailable(
                        "The links of these alerts cannot be read now. Ask again in a moment.")))
        .thenApply(
            _ ->
                alerts.stream()
                    .map(
                        alert ->
                            alert.shown(alert.mayHaveLostItsLink(at.gaps()) ? Map.of() : links))
                    .toList());
  }

  private CompletableFuture<Boolean> read(Scope scope, long[] positions, Map<Long, Link> links) {
    return ask(new FindLinksAt(scope, EVIDENCE, positions), EVIDENCE_TIMEOUT_MILLIS)
        .thenCompose(
            reply -> {
              links.putAll(reply.links());
              return reply.read() == positions.length
                  ? completedFuture(true)
                  : read(
                      scope, Arrays.copyOfRange(positions, reply.read(), positions.length), links);
            });
  }

  private <R> CompletableFuture<R> ask(ScanMessages.Scan<R> request, long timeoutMillis) {
    if (request.scope().shard() >= metadataCache.metadata().placements().shards().size()) {
      return failedFuture(RpcException.declined("this node has yet to hear of that shard"));
    }
    return endpoint.callAny(
        metadataCache.metadata().readersOf(request.scope().shard(), metadataCache.readiness()),
        request,
        timeoutMillis);
  }

  private static Scope scope(LinkLookup.Extent at, int shard, long[] ends) {
    return new Scope(shard, ends[shard], at.watermark(), at.metadataVersion(), null, true);
  }

  private static final class RunningSearch {
    private final WatchedLinkLookup shards;
    private final LinkLookup.Extent at;
    private final LinkWatches watches;
    private final LinkLookup.Search search;
    private final byte[] wanted;
    private final BitSet eachNeighbor = new BitSet();
    private final BitSet eachEntity = new BitSet();
    private final BitSet atAnySite = new BitSet();
    private final Map<Integer, IdentifiedNames> packed = new HashMap<>();
    private final Queue<Integer> lackingLists = new ArrayDeque<>();
    private final List<Sighting> sightings = new ArrayList<>();
    private final long[] reached;
    private boolean hasFailed;

    RunningSearch(
        WatchedLinkLookup shards,
        LinkLookup.Extent at,
        LinkWatches watches,
        LinkLookup.Search search) {
      this.shards = shards;
      this.at = at;
      this.watches = watches;
      this.search = search;
      wanted = Zstd.compress(search.names().toByteArray(), 1);
      reached = ShardPositions.widened(search.from(), search.to().length);
      for (int i = 0; i < watches.all().size(); i++) {
        eachNeighbor.set(i, watches.needsPairs(i, search));
        atAnySite.set(i, watches.all().get(i).lists().atAnySite());
        eachEntity.set(i, !watches.all().get(i).lists().readsLinks());
      }
    }

    CompletableFuture<LinkLookup.Found> run() {
      return Futures.all(
              IntStream.range(0, search.to().length)
                  .filter(shard -> reached[shard] < search.to()[shard])
                  .mapToObj(
                      shard ->
                          ask(shard, List.of())
                              .thenApply(missing -> missing.length > 0 && lackingLists.add(shard)))
                  .toList())
          .thenCompose(
              _ ->
                  Futures.all(
                      IntStream.range(0, UPLOADS_AT_ONCE).mapToObj(_ -> supplyNext()).toList()))
          .thenApply(_ -> new LinkLookup.Found(sightings, reached, hasFailed));
    }

    /** It asks first, because the node may have been sent the lists for another shard meanwhile. */
    private CompletableFuture<Boolean> supplyNext() {
      Integer shard = lackingLists.poll();
      return shard == null
          ? completedFuture(true)
          : supply(shard, List.of(), MAX_UPLOADS_PER_SHARD).thenCompose(_ -> supplyNext());
    }

    private CompletableFuture<Boolean> supply(
        int shard, List<IdentifiedNames> lists, int triesLeft) {
      return ask(shard, lists)
          .thenCompose(
              missing ->
                  missing.length == 0 || triesLeft == 0
                      ? completedFuture(true)
                      : supply(shard, someOf(missing), triesLeft - 1));
    }

    private List<IdentifiedNames> someOf(int[] missing) {
      var lists = new ArrayList<IdentifiedNames>();
      long bytes = 0;
      for (int i = 0; i < missing.length && bytes < UPLOAD_BYTES; i++) {
        lists.add(
            packed.computeIfAbsent(
                missing[i],
                list ->
                    IdentifiedNames.of(
                        watches.listIds()[list], watches.all().get(list).lists().a())));
        bytes += lists.getLast().compressed().length;
      }
      return lists;
    }

    /** Completes with the lists that the replica lacks. A shard that fails holds up no other. */
    private CompletableFuture<int[]> ask(int shard, List<IdentifiedNames> lists) {
      return shards
          .ask(
              new FindWatchedNames(
                  scope(at, shard, search.to()),
                  BUDGET,
                  search.jobsThrough(),
                  reached[shard],
                  watches.listIds(),
                  lists,
                  wanted,
                  eachNeighbor.toLongArray(),
                  search.pairs(),
                  eachEntity.isEmpty() ? null : eachEntity.toLongArray(),
                  watches.isFinalized(),
                  atAnySite.isEmpty() ? null : atAnySite.toLongArray()),
              TIMEOUT_MILLIS)
          .handle(
              (reply, failure) -> {
                if (failure != null) {
                  hasFailed = true;
                  return new int[0];
                }
                sightings.addAll(reply.sightings());
                reached[shard] = reply.reached();
                return reply.missingLists();
              });
    }
  }
}
