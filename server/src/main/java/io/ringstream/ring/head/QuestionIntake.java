package io.ringstream.ring.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Refusal;
import io.ringstream.platform.rpc.ErrorResponse;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingMessages.GatheredAnswer;
import io.ringstream.ring.protocol.RingMessages.GatheredAnswers;
import io.ringstream.ring.protocol.RingMessages.GatheredQuestions;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.LookupResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Takes the questions for the serving head, singly or gathered. When their requests would fill the
 * head's core, its answers tell the other nodes to gather them.
 */
public final class QuestionIntake {
  /** Between virtual machines, so many requests a second take a quarter of a core. */
  private static final int CROWD_PER_SECOND = 600;

  /** Gathering relieves the core, and should not end just because of that. */
  private static final long CROWDED_FOR_MILLIS = 5_000;

  private final RingContext context;
  private final Supplier<RingHead> servingHead;
  private long secondEndMillis = Long.MIN_VALUE;
  private int questionsOfSecond;
  private long crowdedUntilMillis = Long.MIN_VALUE;

  /** {@code servingHead} declines if the head is elsewhere. */
  public QuestionIntake(RingContext context, Supplier<RingHead> servingHead) {
    this.context = context;
    this.servingHead = servingHead;
  }

  public CompletableFuture<LookupResponse> ask(LookupRequest question) {
    count();
    return servingHead.get().ask(question).thenApply(it -> isCrowded() ? it.fromCrowdedHead() : it);
  }

  public CompletableFuture<GatheredAnswers> askAll(GatheredQuestions gathered) {
    return Futures.all(gathered.questions().stream().map(this::askOne).toList())
        .thenApply(GatheredAnswers::new);
  }

  private CompletableFuture<GatheredAnswer> askOne(LookupRequest question) {
    try {
      return ask(question)
          .handle(
              (response, failure) ->
                  new GatheredAnswer(response, failure == null ? null : ErrorResponse.of(failure)));
    } catch (Refusal | RpcException refused) {
      return completedFuture(new GatheredAnswer(null, ErrorResponse.of(refused)));
    }
  }

  private void count() {
    long now = context.loop().nowMillis();
    if (now >= secondEndMillis) {
      secondEndMillis = now + 1_000;
      questionsOfSecond = 0;
    }
    if (++questionsOfSecond >= CROWD_PER_SECOND
        || (questionsOfSecond >= CROWD_PER_SECOND / 4 && context.loop().isShortOfCpu())) {
      crowdedUntilMillis = now + CROWDED_FOR_MILLIS;
    }
  }

  /** Only a cluster at feature level 3 counts as large. */
  private boolean isCrowded() {
    return context.loop().nowMillis() < crowdedUntilMillis
        && context.metadataCache().metadata().isLarge();
  }
}
