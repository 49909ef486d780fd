package io.ringstream.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.AppliedJobs;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.predicate.Formula;
import io.ringstream.query.groups.QuerySnapshot;
import io.ringstream.shard.scan.ScanMessages.Budget;
import io.ringstream.shard.scan.ScanMessages.FindLinks;
import io.ringstream.shard.scan.ScanMessages.Scan;
import io.ringstream.shard.scan.ScanMessages.Scope;
import io.ringstream.shard.scan.ShorteningAllowance;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One question's view of the shards: its snapshot, its filter, and what it may still spend. */
final class LinkQueryContext {
  /** A request's share of time is short, so that a silent replica is soon passed over. */
  private static final long CALL_MILLIS = 600;

  /** How much longer than its budget a replica may take, for its last step and the network. */
  private static final long SLACK_MILLIS = 600;

  private static final long RETRY_MILLIS = 25;
  private static final int MIN_REPLY_BYTES = 1024;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final QuerySnapshot snapshot;
  private final @Nullable Formula where;
  private final boolean muted;
  private final Limits limits;
  private final ReplicaChoice replicas;

  /**
   * What a question may spend.
   *
   * @param workUntilMillis it starts nothing new after this, and answers with what it has
   * @param refuseAtMillis it is refused if a shard has not replied by then
   * @param bytes for the names and links that it holds
   * @param optional it fails at once if no replica of some shard has an index that has caught up,
   *     or a node is too busy
   */
  record Limits(
      long workUntilMillis, long refuseAtMillis, long bytes, boolean optional, String token) {}

  /** A link that was looked for; null if there is none, or if the search was not finished. */
  record Probe(@Nullable Link link, boolean finished) {}

  LinkQueryContext(
      LoopRpc endpoint,
      MetadataCache metadataCache,
      QuerySnapshot snapshot,
      @Nullable Formula where,
      boolean muted,
      Limits limits) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.snapshot = snapshot;
    this.where = where;
    this.muted = muted;
    this.limits = limits;
    replicas = new ReplicaChoice(endpoint, metadataCache);
  }

  /** Runs {@code step} until it yields false. Each step must wait for something. */
  static CompletableFuture<Boolean> repeat(Supplier<CompletableFuture<Boolean>> step) {
    return step.get().thenCompose(again -> again ? repeat(step) : completedFuture(false));
  }

  /** The same, for work that only improves an answer that the question already has. */
  LinkQueryContext optional() {
    return new LinkQueryContext(
        endpoint,
        metadataCache,
        snapshot,
        where,
        muted,
        new Limits(
            limits.workUntilMillis(),
            limits.refuseAtMillis(),
            limits.bytes(),
            true,
            limits.token()));
  }

  QuerySnapshot snapshot() {
    return snapshot;
  }

  int shards() {
    return snapshot.positions().length;
  }

  long end(int shard) {
    return snapshot.positions()[shard];
  }

  long maxBytes() {
    return limits.bytes();
  }

  boolean hasTime() {
    return endpoint.loop().nowMillis() < limits.workUntilMillis();
  }

  /** Whether the links of what has been found can still be read before it would be refused. */
  boolean hasTimeToFetch() {
    return endpoint.loop().nowMillis() < limits.refuseAtMillis() - SLACK_MILLIS / 2;
  }

  /** Completes when the question has no time left. */
  CompletableFuture<?> afterItsTime() {
    return endpoint.loop().pause(limits.workUntilMillis() - endpoint.loop().nowMillis());
  }

  /** Whether the forest proves that no chain in the scope joins the snapshot's two names. */
  boolean areApart() {
    return (!muted || snapshot.mutes().isEmpty())
        && !Objects.equals(
            snapshot.entities().getFirst().group(), snapshot.entities().getLast().group());
  }

  /** False only if the same jobs are surely in effect at a later snapshot. */
  boolean hasJobTakenEffectBy(QuerySnapshot later) {
    ClusterMetadata metadata = metadataCache.metadata();
    return metadata.version() < later.metadataVersion()
        || !AppliedJobs.at(metadata, snapshot.watermark())
            .equals(AppliedJobs.at(metadata, later.watermark()));
  }

  /** Starts something for every shard, and yields the results in the order of the shards. */
  <T> CompletableFuture<List<T>> forEachShard(IntFunction<CompletableFuture<T>> start) {
    return forEachShard(List.of(), start);
  }

  /** The same, for requests that carry those names: only as many at once as fit in memory. */
  <T> CompletableFuture<List<T>> forEachShard(
      List<String> names, IntFunction<CompletableFuture<T>> start) {
    long requestBytes = 1 + names.stream().mapToLong(String::length).sum();
    int atOnce = Math.clamp(limits.bytes() / requestBytes, 1, shards());
    var all = new ArrayList<CompletableFuture<T>>();
    for (int i = 0; i < shards(); i++) {
      int shard = i;
      all.add(
          i < atOnce ? start.apply(i) : all.get(i - atOnce).thenCompose(_ -> start.apply(shard)));
    }
    return Futures.all(all);
  }

  /** Asks the shard's replicas in turn, again and again, until one replies or time is up. */
  <R> CompletableFuture<R> ask(int shard, BiFunction<Scope, Budget, Scan<R>> request) {
    return ask(shard, CALL_MILLIS, request);
  }

  /** For a request that cannot be continued, once a replica has shown that it is alive. */
  <R> CompletableFuture<R> askWithAllTime(int shard, BiFunction<Scope, Budget, Scan<R>> request) {
    return ask(shard, Long.MAX_VALUE, request);
  }

  private <R> CompletableFuture<R> ask(
      int shard, long maxMillis, BiFunction<Scope, Budget, Scan<R>> request) {
    long nowMillis = endpoint.loop().nowMillis();
    if (nowMillis >= limits.refuseAtMillis()) {
      return failedFuture(
          Refusal.unavailable("No replica of shard " + shard + " answered in time. Ask again."));
    }
    var scope =
        new Scope(
            shard, end(shard), snapshot.watermark(), snapshot.metadataVersion(), where, muted);
    boolean wasCompared = replicas.hasCompared(shard);
    var budget =
        new Budget(
            Math.clamp(limits.workUntilMillis() - nowMillis, CALL_MILLIS / 6, maxMillis),
            (int) Math.max(MIN_REPLY_BYTES, limits.bytes() / Math.max(4, shards())),
            limits.optional() || !wasCompared,
            limits.token(),
            limits.optional() && metadataCache.metadata().featureLevel() >= FeatureLevels.THIRD);
    long timeoutMillis =
        Math.min(budget.millis() + SLACK_MILLIS, limits.refuseAtMillis() - nowMillis);
    int node = replicas.best(shard);
    return endpoint
        .call(node, request.apply(scope, budget), timeoutMillis)
        .exceptionallyCompose(
            failure -> {
              if (RpcException.cause(failure) instanceof Refusal refusal
                  && refusal.code() == Code.BACKPRESSURE) {

                return wasCompared || ShorteningAllowance.isSpent(refusal)
                    ? failedFuture(failure)
                    : replicas.compare(shard, end(shard)).thenCompose(_ -> ask(shard, request));
              }
              if (!(RpcException.cause(failure) instanceof RpcException)) {
                return failedFuture(failure);
              }
              long pauseMillis = RETRY_MILLIS * replicas.noteFailure(node);
              return endpoint.loop().pause(pauseMillis).thenCompose(_ -> ask(shard, request));
            });
  }

  /** Looks on every shard for a link between two sets of names. Empty {@code others} is all. */
  CompletableFuture<Probe> anyLink(List<String> names, List<String> others) {
    var result = new CompletableFuture<Probe>();
    Futures.relay(
        forEachShard(
                Stream.concat(names.stream(), others.stream()).toList(),
                shard -> probe(shard, 0, names, others, result))
            .thenApply(finished -> new Probe(null, !finished.contains(false))),
        result);
    return result;
  }

  /** Those of the snapshot's names that no link names, whatever the question's predicate. */
  CompletableFuture<List<String>> unknown() {
    List<String> outsideForest =
        snapshot.entities().stream()
            .filter(entity -> entity.group() == null)
            .map(Answer.Entity::entity)
            .distinct()
            .toList();
    if (!muted || snapshot.mutes().isEmpty()) {
      return completedFuture(outsideForest);
    }
    var unfiltered = new LinkQueryContext(endpoint, metadataCache, snapshot, null, true, limits);
    return Futures.all(
            outsideForest.stream()
                .map(name -> unfiltered.anyLink(List.of(name), List.of()))
                .toList())
        .thenApply(
            probes -> {
              if (!probes.stream().allMatch(Probe::finished)) {
                throw Refusal.unavailable(
                    "The index is behind, so the muted links could not be read in time. Ask again.");
              }
              return IntStream.range(0, probes.size())
                  .filter(i -> probes.get(i).link() == null)
                  .mapToObj(outsideForest::get)
                  .toList();
            });
  }

  /** Completes {@code result} if it finds a link. Yields whether it got to the shard's end. */
  private CompletableFuture<Boolean> probe(
      int shard,
      long from,
      List<String> names,
      List<String> others,
      CompletableFuture<Probe> result) {
    if (from >= end(shard) || result.isDone() || !hasTime()) {
      return completedFuture(from >= end(shard));
    }
    return ask(shard, (scope, budget) -> new FindLinks(scope, budget, from, names, others, 1))
        .thenCompose(
            found -> {
              if (!found.links().isEmpty()) {
                result.complete(new Probe(found.links().getFirst(), true));
              }
              return probe(shard, found.reached(), names, others, result);
            });
  }
}
