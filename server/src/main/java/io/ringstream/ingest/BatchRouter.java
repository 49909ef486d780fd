package io.ringstream.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ShardRouting;
import io.ringstream.model.Batch;
import io.ringstream.model.BatchTimeline.Phase;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.loop.Beat;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LeaderClient;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.RecentRate;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.ClusterApi;
import io.ringstream.shard.protocol.BatchCoalescer;
import io.ringstream.shard.protocol.BatchFragment;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Routes each batch to the leader of its shard. While so many arrive that they can share messages,
 * they leave on the {@link Beat}.
 */
public final class BatchRouter implements ClusterApi.Links {
  private static final long REROUTE_MILLIS = 25;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final RandomGenerator random;
  private final Beat beat;
  private final RecentRate rate = new RecentRate();
  private final BatchCoalescer coalescer;
  private final ProbeCache probed = new ProbeCache();
  private final Map<Integer, LeaderClient> leaders = new HashMap<>();
  private RelayGrid grid = new RelayGrid(new int[0], 0);
  private long gridMillis = Long.MIN_VALUE;

  /**
   * One batch on its way.
   *
   * @param company how many batches left this node together with it
   */
  private record Trip(Batch batch, long deadlineMillis, int company) {}

  public BatchRouter(
      LoopRpc endpoint, MetadataCache metadataCache, RandomGenerator random, InstantSource clock) {
    this.beat = new Beat(endpoint.loop(), clock);
    this.coalescer = new BatchCoalescer(endpoint, 0, this::hasThirdLevel);
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.random = random;
  }

  @Override
  public CompletableFuture<Long> save(Batch batch, long timeoutMillis) {
    EventLoop loop = endpoint.loop();
    long beganMillis = loop.nowMillis();
    var saved = new CompletableFuture<Saved>();
    IntConsumer leave =
        company -> {
          batch.timeline().set(Phase.BEAT, loop.nowMillis() - beganMillis);
          loop.runInto(
              saved, () -> dispatch(new Trip(batch, beganMillis + timeoutMillis, company)));
        };
    long periodMillis = periodFor(batch);
    if (periodMillis == 0) {
      loop.execute(() -> leave.accept(1));
    } else {
      beat.hold(periodMillis, leave);
    }
    return saved.thenApply(
        reply -> {
          if (reply.times() != null) {
            reply.times().copyTo(batch.timeline());
          }
          batch.timeline().setToRest(Phase.NETWORK, loop.nowMillis() - beganMillis);
          return reply.watermark();
        });
  }

  /** See {@link LeaderClient#turnTo}. Only the main loop may call. */
  public void turnTo(int shard, int leader) {
    Optional.ofNullable(leaders.get(shard)).ifPresent(client -> client.turnTo(leader));
  }

  /** Returns 0 if the batch should leave at once. */
  private long periodFor(Batch batch) {
    long bytes = batch.bytes();
    if (bytes > BatchCoalescer.MAX_BATCH_BYTES) {
      return 0;
    }
    long perSecond = rate.count(endpoint.loop().nowMillis());
    if (batch.deferrable()) {
      return Beat.LONGEST_MILLIS;
    }
    long periodMillis = Beat.periodMillis(endpoint.loop());
    int shards = metadataCache.metadata().placements().shards().size();
    boolean isSmall = bytes <= BatchCoalescer.SMALL_BYTES;
    boolean findsCompany =
        perSecond * periodMillis / 1_000
            >= (isSmall ? Math.min(shards, RelayGrid.MIN_NODES) : shards);
    // While the core has room, a larger batch's message matters less than its sender's next batch.
    return findsCompany && (isSmall || periodMillis > Beat.SHORTEST_MILLIS) ? periodMillis : 0;
  }

  private boolean hasThirdLevel() {
    return metadataCache.metadata().featureLevel() >= FeatureLevels.THIRD;
  }

  @Override
  public CompletableFuture<Optional<Long>> findSaved(
      Batch.Origin origin, ClientKey sender, long timeoutMillis) {
    long deadlineMillis = endpoint.loop().nowMillis() + timeoutMillis;
    var batch = new Batch(origin, sender, List.of());
    ShardRouting routing = metadataCache.metadata().placements().routing();
    int shard = routing.current().shardOf(origin);
    return endpoint
        .loop()
        .submit(
            () ->
                Futures.all(
                    List.of(
                        findEarlierTry(batch, routing, deadlineMillis),
                        probe(shard, batch, routing.version(), deadlineMillis))))
        .thenApply(
            replies ->
                replies.stream()
                    .filter(reply -> reply.watermark() > 0)
                    .map(Saved::watermark)
                    .findFirst());
  }

  private CompletableFuture<Saved> dispatch(Trip trip) {
    ClusterMetadata metadata = metadataCache.metadata();
    return findEarlierTry(trip.batch(), metadata.placements().routing(), trip.deadlineMillis())
        .thenCompose(
            found ->
                found.equals(Saved.NOT_YET)
                    ? saveAtItsShard(trip, metadata)
                    : completedFuture(found))
        .thenCompose(
            saved -> saved.equals(Saved.MISROUTED) ? dispatchAgain(trip) : completedFuture(saved));
  }

  /** A shard knows a newer routing, which reaches this node with its next heartbeat. */
  private CompletableFuture<Saved> dispatchAgain(Trip trip) {
    return leftMillis(trip.deadlineMillis()) <= REROUTE_MILLIS
        ? failedFuture(RpcException.unknown("this node has yet to hear of the new shards"))
        : endpoint
            .loop()
            .pause(REROUTE_MILLIS)
            .thenCompose(_ -> dispatch(trip))
            .exceptionallyCompose(BatchRouter::inDoubt);
  }

  /** A try at a former leader may have saved the batch, so only a conflict is still certain. */
  private static CompletableFuture<Saved> inDoubt(Throwable failure) {
    boolean isConflict =
        RpcException.cause(failure) instanceof Refusal refusal
            && (refusal.code() == Code.SEQUENCE_REUSED || refusal.code() == Code.SEQUENCE_TOO_OLD);
    return failedFuture(isConflict ? failure : RpcException.unknown("an earlier try is in doubt"));
  }

  /** Asks the shards to which earlier routings would have sent the batch. */
  private CompletableFuture<Saved> findEarlierTry(
      Batch batch, ShardRouting routing, long deadlineMillis) {
    Batch.Origin origin = batch.origin();
    if (origin == null || routing.earlier().isEmpty()) {
      return completedFuture(Saved.NOT_YET);
    }
    return Futures.all(
            routing.earlierShardsOf(origin).stream()
                .filter(shard -> probed.needsProbe(routing.version(), shard, origin))
                .map(shard -> probe(shard, batch, routing.version(), deadlineMillis))
                .toList())
        .thenApply(
            replies ->
                replies.stream()
                    .filter(reply -> reply.watermark() > 0)
                    .findFirst()
                    .orElse(Saved.NOT_YET));
  }

  private CompletableFuture<Saved> probe(
      int shard, Batch batch, int routingVersion, long deadlineMillis) {
    return leaderOf(shard)
        .call(
            (node, millis) ->
                coalescer.send(node, Save.probe(shard, batch, routingVersion, millis)),
            true,
            leftMillis(deadlineMillis))
        .whenComplete(
            (reply, _) -> {
              if (Saved.NONE_FROM_HERE.equals(reply)) {
                probed.noteNoneFrom(routingVersion, shard, requireNonNull(batch.origin()));
              }
            });
  }

  private CompletableFuture<Saved> saveAtItsShard(Trip trip, ClusterMetadata metadata) {
    Batch.Origin origin = trip.batch().origin();
    ShardRouting routing = metadata.placements().routing();
    int shard = origin == null ? anyShard(metadata) : routing.current().shardOf(origin);
    // Only the first try goes through a relay, which may be why it fails.
    PrimitiveIterator.OfInt relay = relayFor(trip, shard).stream().iterator();
    // A batch without an origin cannot be deduplicated, so a retry could save it twice.
    return leaderOf(shard)
        .call(
            (node, _) ->
                send(
                    relay.hasNext() ? relay.nextInt() : node,
                    node,
                    shard,
                    routing.version(),
                    trip,
                    BatchFragment.split(trip.batch(), random.nextLong())),
            origin != null,
            leftMillis(trip.deadlineMillis()));
  }

  /** A batch without an origin could not be sent again if its relay failed. */
  private OptionalInt relayFor(Trip trip, int shard) {
    if (trip.company() == 1
        || trip.batch().origin() == null
        || trip.batch().bytes() > BatchCoalescer.SMALL_BYTES
        || !hasThirdLevel()) {
      return OptionalInt.empty();
    }
    if (endpoint.loop().nowMillis() >= gridMillis + Beat.LONGEST_MILLIS / 2) {
      gridMillis = endpoint.loop().nowMillis();
      grid = RelayGrid.of(metadataCache, endpoint.self());
    }
    return grid.relayTo(shard, trip.company());
  }

  private long leftMillis(long deadlineMillis) {
    return Math.max(1, deadlineMillis - endpoint.loop().nowMillis());
  }

  private LeaderClient leaderOf(int shard) {
    return leaders.computeIfAbsent(
        shard,
        _ ->
            new LeaderClient(
                endpoint, () -> metadataCache.metadata().placements().placement(shard).holders()));
  }

  private int anyShard(ClusterMetadata metadata) {
    List<Integer> open = metadata.placements().routing().current().open();
    int shards = open.size();
    int first = random.nextInt(shards);
    return IntStream.range(first, first + shards)
        .map(turn -> open.get(turn % shards))
        .filter(
            shard ->
                metadataCache
                    .readiness()
                    .isReadyIn(shard, metadata.placements().placement(shard).target().getFirst()))
        .findFirst()
        .orElse(open.get(first));
  }

  private CompletableFuture<Saved> send(
      int relay,
      int node,
      int shard,
      int routingVersion,
      Trip trip,
      List<BatchFragment> fragments) {
    CompletableFuture<Saved> reply =
        coalescer.sendThrough(
            relay,
            node,
            new Save(
                shard,
                trip.batch().sender(),
                fragments.getFirst(),
                leftMillis(trip.deadlineMillis()),
                BatchFragment.linksOf(fragments),
                trip.batch().waitedMillis(),
                routingVersion,
                false));
    if (fragments.size() == 1) {
      return reply;
    }
    // The leader recognizes a retry by its first fragment. The reply comes on the network's thread,
    // and the coalescer belongs to the loop.
    return reply.thenComposeAsync(
        saved ->
            !saved.equals(Saved.NOT_YET)
                ? completedFuture(saved)
                : send(
                    node,
                    node,
                    shard,
                    routingVersion,
                    trip,
                    fragments.subList(1, fragments.size())),
        endpoint.loop());
  }
}
