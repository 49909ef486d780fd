package io.ringstream.query.stages;

import static io.ringstream.ring.protocol.RingMessages.MAIN_FOREST;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import io.ringstream.api.Refusal;
import io.ringstream.home.HomeGrid;
import io.ringstream.home.HomeRoutes;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.protocol.RingMessages.GatheredAnswer;
import io.ringstream.ring.protocol.RingMessages.GatheredQuestions;
import io.ringstream.ring.protocol.RingMessages.LookUpInView;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.LookupResponse;
import io.ringstream.ring.protocol.RingMessages.PassQuestion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Takes this node's questions to their heads. In a large cluster, small ones go through a node of
 * this node's row, which passes them on together. A head's requests then do not grow with the
 * questions. A gatherer is a home, so every round waits for it anyway.
 */
final class QuestionGatherer {
  private static final long SEND_EVERY_MILLIS = 25;
  private static final int MAX_QUESTIONS = 512;
  private static final long REPLY_MILLIS = 400;

  /** After a failure, which may have been its gatherer's, a node gathers for itself so long. */
  private static final long ALONE_MILLIS = 2_000;

  /** A row's nodes take turns of this many watermarks. */
  private static final int WATERMARKS_PER_TURN = 128;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final HeadCalls calls;
  private final Map<Kind, List<Waiting>> waiting = new HashMap<>();

  /** Both are empty unless the cluster is large. */
  private List<Integer> row = List.of();

  private Set<Integer> homes = Set.of();
  private long aloneUntilMillis = Long.MIN_VALUE;
  private long turn;

  /** Gathered questions are answered together, so none may take longer than the others. */
  private record Kind(long forest, boolean allowsStale) {}

  private record Waiting(LookupRequest question, CompletableFuture<LookupResponse> reply) {}

  QuestionGatherer(LoopRpc endpoint, MetadataCache metadataCache) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    metadataCache.watch(endpoint.loop(), this::findRow);
    this.calls = new HeadCalls(endpoint, metadataCache);
    endpoint.serve(PassQuestion.class, pass -> gather(pass.forest(), pass.question()));
  }

  private void findRow(ClusterMetadata metadata) {
    HomeAssignment assigned =
        metadata.isLarge() ? metadata.forests().serving().ring().homes() : null;
    if (assigned == null) {
      row = List.of();
      homes = Set.of();
    } else {
      HomeRoutes routes = HomeRoutes.of(assigned.copies());
      row = new HomeGrid(routes).rowAround(endpoint.self());
      homes = IntStream.of(routes.nodes()).boxed().collect(Collectors.toSet());
    }
  }

  CompletableFuture<LookupResponse> ask(long forest, LookupRequest question, long timeoutMillis) {
    if (calls.headOf(forest).isEmpty()) {
      return failedFuture(Refusal.unavailable("The view has just changed. Ask again."));
    }
    if (!mayGather(forest, question)) {
      return calls.callHead(
          forest,
          forest == MAIN_FOREST ? question : new LookUpInView(forest, question),
          timeoutMillis);
    }
    boolean isAlone = endpoint.loop().nowMillis() < aloneUntilMillis;
    int gatherer = isAlone ? endpoint.self() : row.get((int) (turn % row.size()));
    return calls
        .call(
            gatherer,
            () -> isAlone || homes.contains(gatherer),
            new PassQuestion(question, forest),
            timeoutMillis)
        .whenComplete(
            (answer, failure) -> {
              if (failure == null) {
                turn = Math.max(turn, answer.readView().watermark() / WATERMARKS_PER_TURN);
              } else if (!isAlone && RpcException.cause(failure) instanceof RpcException) {
                aloneUntilMillis = endpoint.loop().nowMillis() + ALONE_MILLIS;
              }
            });
  }

  private boolean mayGather(long forest, LookupRequest question) {
    return !row.isEmpty()
        && question.entityLookups().size() <= 2
        && (forest == MAIN_FOREST
            || metadataCache.metadata().featureLevel() >= FeatureLevels.FOURTH);
  }

  /** The first after a pause goes at once. */
  private CompletableFuture<LookupResponse> gather(long forest, LookupRequest question) {
    var kind = new Kind(forest, question.freshness().allowStale());
    if (waiting.putIfAbsent(kind, new ArrayList<>()) == null) {
      endpoint.loop().execute(() -> keepSending(kind));
    }
    var reply = new CompletableFuture<LookupResponse>();
    requireNonNull(waiting.get(kind)).add(new Waiting(question, reply));
    return reply;
  }

  private void keepSending(Kind kind) {
    List<Waiting> due = requireNonNull(waiting.remove(kind));
    if (!due.isEmpty()) {
      waiting.put(kind, new ArrayList<>());
      endpoint.loop().after(SEND_EVERY_MILLIS, () -> keepSending(kind));
      Lists.partition(due, MAX_QUESTIONS).forEach(some -> send(kind.forest(), some));
    }
  }

  private void send(long forest, List<Waiting> sent) {
    List<LookupRequest> questions = sent.stream().map(Waiting::question).toList();
    long longestMillis = questions.stream().mapToLong(LookupRequest::timeoutMillis).max().orElse(0);
    endpoint
        .loop()
        .when(
            calls.callHead(
                forest, new GatheredQuestions(questions, forest), longestMillis + REPLY_MILLIS),
            all -> {
              for (int i = 0; i < sent.size(); i++) {
                complete(sent.get(i).reply(), all.answers().get(i));
              }
            },
            failure -> sent.forEach(it -> it.reply().completeExceptionally(failure)));
  }

  private static void complete(CompletableFuture<LookupResponse> reply, GatheredAnswer answer) {
    if (answer.failure() == null) {
      reply.complete(requireNonNull(answer.response()));
    } else {
      reply.completeExceptionally(answer.failure().toException());
    }
  }
}
