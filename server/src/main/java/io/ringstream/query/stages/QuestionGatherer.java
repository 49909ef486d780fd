package io.ringstream.query.stages;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Freshness;
import io.ringstream.home.HomeGrid;
import io.ringstream.home.HomeRoutes;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.protocol.RingMessages.GatheredAnswer;
import io.ringstream.ring.protocol.RingMessages.GatheredQuestions;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.LookupResponse;
import io.ringstream.ring.protocol.RingMessages.PassQuestion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes this node's questions to the serving head. While the head says that it is crowded, small
 * ones go through a node of this node's row, which passes them on together. The head's requests
 * then do not grow with the questions. A gatherer is a home, so every round waits for it anyway.
 */
public final class QuestionGatherer {
  private static final long SEND_EVERY_MILLIS = 25;
  private static final int MAX_QUESTIONS = 512;
  private static final long CROWDED_FOR_MILLIS = 2_000;
  private static final long REPLY_MILLIS = 400;

  /** A row's nodes take turns of this many watermarks. */
  private static final int WATERMARKS_PER_TURN = 128;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final HeadCalls head;
  private final HeldQuestions held;
  private List<Waiting> waiting = new ArrayList<>();
  private long nextSendMillis = Long.MIN_VALUE;
  private long crowdedUntilMillis = Long.MIN_VALUE;
  private long turn;

  private record Waiting(LookupRequest question, CompletableFuture<LookupResponse> reply) {}

  public QuestionGatherer(LoopRpc endpoint, MetadataCache metadataCache) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.head = new HeadCalls(endpoint, metadataCache);
    this.held = new HeldQuestions(endpoint.loop());
    endpoint.serve(PassQuestion.class, pass -> gather(pass.question()));
  }

  /** A stale answer may be had from a ring that is behind, and no client may delay an alert. */
  public CompletableFuture<LookupResponse> ask(LookupRequest question, long timeoutMillis) {
    boolean mayHold =
        metadataCache.metadata().isLarge()
            && !question.freshness().allowStale()
            && !question.token().equals(LookupRequest.NO_TOKEN);
    return mayHold
        ? held.ask(leftMillis -> askNow(question, leftMillis), timeoutMillis)
        : askNow(question, timeoutMillis);
  }

  private CompletableFuture<LookupResponse> askNow(LookupRequest question, long timeoutMillis) {
    ForestGeneration serving = metadataCache.metadata().forests().serving();
    HomeAssignment homes = serving.ring().homes();
    CompletableFuture<LookupResponse> reply =
        homes != null && endpoint.loop().nowMillis() < crowdedUntilMillis && isPlain(question)
            ? endpoint.call(gatherer(homes), new PassQuestion(question), timeoutMillis)
            : head.call(question, timeoutMillis);
    return reply.whenComplete(
        (answer, failure) -> {
          if (failure == null && answer.crowded()) {
            crowdedUntilMillis = endpoint.loop().nowMillis() + CROWDED_FOR_MILLIS;
            turn = answer.readView().watermark() / WATERMARKS_PER_TURN;
          } else if (failure != null && RpcException.cause(failure) instanceof RpcException) {
            crowdedUntilMillis = Long.MIN_VALUE;
          }
        });
  }

  /** Gathered questions are answered together, so none may take longer than the others. */
  private static boolean isPlain(LookupRequest question) {
    return question.entityLookups().size() <= 2 && question.freshness().equals(Freshness.FRESH);
  }

  private int gatherer(HomeAssignment homes) {
    List<Integer> row = new HomeGrid(HomeRoutes.of(homes.copies())).rowAround(endpoint.self());
    return row.get((int) (turn % row.size()));
  }

  private CompletableFuture<LookupResponse> gather(LookupRequest question) {
    var reply = new CompletableFuture<LookupResponse>();
    waiting.add(new Waiting(question, reply));
    if (waiting.size() == MAX_QUESTIONS) {
      send();
    } else if (waiting.size() == 1) {
      long now = endpoint.loop().nowMillis();
      endpoint.loop().after(Math.max(now, nextSendMillis) - now, this::send);
    }
    return reply;
  }

  private void send() {
    List<Waiting> sent = waiting;
    if (sent.isEmpty()) {
      return;
    }
    waiting = new ArrayList<>();
    nextSendMillis = endpoint.loop().nowMillis() + SEND_EVERY_MILLIS;
    List<LookupRequest> questions = sent.stream().map(Waiting::question).toList();
    long longestMillis = questions.stream().mapToLong(LookupRequest::timeoutMillis).max().orElse(0);
    endpoint
        .loop()
        .when(
            head.call(new GatheredQuestions(questions), longestMillis + REPLY_MILLIS),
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
