package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.DryRun;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.ReadFinalWatermark;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.model.CursorSigner;
import io.ringstream.model.NameHasher;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the stored links that a predicate matches, for dry runs, taggings and aging. It works in
 * turns, in each of which every shard reads for two seconds at most. Any thread may call.
 */
final class LinkCounter {
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long TURN_MILLIS = 2_000;
  private static final long RETRY_MILLIS = 300;
  private static final long METADATA_MILLIS = 1_500;
  private static final long FIRST_WINDOW_POSITIONS = 1 << 20;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final ControllerClient controller;
  private final JobPredicates predicates;

  /** When each node last failed to count. */
  private final Map<Integer, Long> failedAtMillis = new ConcurrentHashMap<>();

  /** What the shards are to count. See {@link CountMatches}. */
  private record Question(
      Formula formula,
      Optional<Formula> held,
      @Nullable Long retentionStartSecond,
      CountMatches.@Nullable Only only) {
    boolean readsTags() {
      return Stream.concat(Stream.of(formula), held.stream())
          .anyMatch(it -> LinkPredicate.of(it).readsTags());
    }
  }

  LinkCounter(
      LoopRpc endpoint,
      MetadataCache metadataCache,
      ControllerClient controller,
      JobPredicates predicates) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.controller = controller;
    this.predicates = predicates;
  }

  /** Takes one turn of a dry run: the first, or the one after that which gave the cursor. */
  CompletableFuture<DryRun> dryRun(String predicate, @Nullable String cursor, long nowMillis) {
    return readPresent()
        .thenCompose(
            present ->
                metadataAt(present)
                    .thenCompose(
                        metadata -> dryRun(predicate, cursor, nowMillis, present, metadata)));
  }

  private CompletableFuture<DryRun> dryRun(
      String predicate,
      @Nullable String cursor,
      long nowMillis,
      ReadResponse present,
      ClusterMetadata metadata) {
    metadata.requireRestoredLinks();
    CursorSigner signer = signer(predicate);
    Protections protections = Protections.of(metadata);
    long holdsHash = hash(protections);
    DryRunCursor earlier =
        cursor == null
            ? DryRunCursor.empty(nowMillis, holdsHash)
            : DryRunCursor.decode(signer.open(cursor).array());
    if (earlier.holdsHash() != holdsHash) {
      throw holdsChanged();
    }
    return compile(predicate, protections, null, earlier.nowMillis(), null)
        .thenCompose(
            question -> {
              DryRunCursor from = earlier.resumedAt(present, metadata, question.readsTags());
              return takeTurn(question, from.shards(), from.watermark(), from.metadataVersion())
                  .thenApply(replies -> from.advancedTo(tallies(replies)));
            })
        .thenApply(reached -> reached.describe(signer.close(reached.encode())));
  }

  /** Whether the dry run that gave the cursor counted under exactly these protections. */
  boolean countedUnder(Protections protections, String predicate, String cursor) {
    return DryRunCursor.decode(signer(predicate).open(cursor).array()).holdsHash()
        == hash(protections);
  }

  static Refusal holdsChanged() {
    return new Refusal(Code.CONFLICT, "The holds have changed since the count began: count again.");
  }

  private CursorSigner signer(String predicate) {
    return new CursorSigner(metadataCache.metadata().key(), "dry run " + predicate);
  }

  private long hash(Protections protections) {
    return new NameHasher(metadataCache.metadata().key()).of(protections.fingerprint()).low();
  }

  /**
   * Counts for that aging the links from those positions to where the shards end at {@code
   * present}. It reads the newest first, since a flood lies there.
   *
   * @param afterTurn gets what has been counted so far, and ends the count by throwing
   */
  CompletableFuture<SenderCensus> countBySender(
      AgingPlanner planner,
      Protections protections,
      long[] starts,
      ReadResponse present,
      Consumer<SenderCensus> afterTurn) {
    List<MatchTally> newest =
        IntStream.range(0, present.positions().length)
            .mapToObj(shard -> present.positions()[shard])
            .map(end -> new MatchTally(end, end, end, 0, 0, 0))
            .toList();
    return compile(
            planner.oldEnough(),
            protections,
            "!(" + AgingPlanner.unspared(planner.aging()) + ")",
            planner.now().toEpochMilli(),
            planner.retentionStart().getEpochSecond())
        .thenCompose(
            question -> new SenderCount(question, starts, afterTurn).countOn(newest, present));
  }

  /** One count by sender. Each shard is read backwards, in windows that double. */
  private final class SenderCount {
    private final Question question;
    private final long[] starts;
    private final Consumer<SenderCensus> afterTurn;
    private final SenderCensus census = new SenderCensus();

    SenderCount(Question question, long[] starts, Consumer<SenderCensus> afterTurn) {
      this.question = question;
      this.starts = starts;
      this.afterTurn = afterTurn;
    }

    /**
     * Each turn sees the jobs that are done by then, so that frequent small cuts cannot keep the
     * count from ending.
     */
    CompletableFuture<SenderCensus> countOn(List<MatchTally> earlier, ReadResponse at) {
      List<MatchTally> windows =
          IntStream.range(0, earlier.size()).mapToObj(it -> next(it, earlier.get(it))).toList();
      return takeTurn(question, windows, at.watermark(), at.metadataVersion())
          .thenCompose(
              replies -> {
                replies.forEach(reply -> reply.arrivals().forEach(census::add));
                afterTurn.accept(census);
                List<MatchTally> reached = tallies(replies);
                return IntStream.range(0, reached.size())
                        .allMatch(it -> next(it, reached.get(it)).isComplete())
                    ? completedFuture(census)
                    : readPresent().thenCompose(present -> countOn(reached, present));
              });
    }

    private MatchTally next(int shard, MatchTally window) {
      long start = shard < starts.length ? starts[shard] : 0;
      if (!window.isComplete() || window.from() <= start) {
        return window;
      }
      long length = Math.max(FIRST_WINDOW_POSITIONS, 2 * (window.to() - window.from()));
      long from = Math.max(start, window.from() - length);
      return new MatchTally(from, window.from(), from, 0, 0, 0);
    }
  }

  /** Counts on for one turn, in the links as they are at that watermark. */
  CompletableFuture<List<MatchTally>> takeTurn(
      Formula formula,
      Formula held,
      CountMatches.Only only,
      List<MatchTally> shards,
      ReadResponse at) {
    boolean isUnderstood = metadataCache.metadata().featureLevel() >= FeatureLevels.THIRD;
    var question = new Question(formula, Optional.of(held), null, isUnderstood ? only : null);
    return takeTurn(question, shards, at.watermark(), at.metadataVersion())
        .thenApply(LinkCounter::tallies);
  }

  CompletableFuture<ReadResponse> readPresent() {
    return controller.call(new ReadFinalWatermark(), TIMEOUT_MILLIS);
  }

  private CompletableFuture<ClusterMetadata> metadataAt(ReadResponse present) {
    EventLoop loop = endpoint.loop();
    return metadataCache.await(present.metadataVersion(), loop, loop.nowMillis() + METADATA_MILLIS);
  }

  private CompletableFuture<Question> compile(
      String predicate,
      Protections protections,
      @Nullable String spared,
      long nowMillis,
      @Nullable Long retentionStartSecond) {
    return predicates
        .compileNow(predicate, nowMillis)
        .thenCompose(
            formula ->
                predicates
                    .compileKept(protections, predicate, spared, nowMillis)
                    .thenApply(held -> new Question(formula, held, retentionStartSecond, null)));
  }

  private CompletableFuture<List<CountedMatches>> takeTurn(
      Question question, List<MatchTally> shards, long watermark, long metadataVersion) {
    return Futures.all(
        IntStream.range(0, shards.size())
            .mapToObj(
                shard ->
                    new CountMatches(
                        shard,
                        shards.get(shard),
                        watermark,
                        metadataVersion,
                        question.formula(),
                        question.held().orElse(null),
                        TURN_MILLIS,
                        0,
                        question.retentionStartSecond(),
                        question.only()))
            .map(request -> askReplicas(request).exceptionallyCompose(_ -> askAgain(request)))
            .toList());
  }

  /**
   * A node that has failed is asked last. Waiting for a dead node and then taking a whole turn
   * would outlast the client's request, every time.
   */
  private CompletableFuture<CountedMatches> askReplicas(CountMatches request) {
    return askInOrder(
        metadataCache.metadata().placements().placement(request.shard()).holders().stream()
            .sorted(Comparator.comparing(node -> failedAtMillis.getOrDefault(node, Long.MIN_VALUE)))
            .toList(),
        request);
  }

  private CompletableFuture<CountedMatches> askInOrder(List<Integer> nodes, CountMatches request) {
    return endpoint
        .call(nodes.getFirst(), request, TURN_MILLIS + 1_000)
        .exceptionallyCompose(
            failure -> {
              failedAtMillis.put(nodes.getFirst(), endpoint.loop().nowMillis());
              return nodes.size() == 1
                  ? CompletableFuture.failedFuture(failure)
                  : askInOrder(nodes.subList(1, nodes.size()), request);
            });
  }

  /** A replica may be slightly behind the controller, so the request is retried once. */
  private CompletableFuture<CountedMatches> askAgain(CountMatches request) {
    return endpoint.loop().pause(RETRY_MILLIS).thenCompose(_ -> askReplicas(request));
  }

  private static List<MatchTally> tallies(List<CountedMatches> replies) {
    return replies.stream().map(CountedMatches::tally).toList();
  }
}
