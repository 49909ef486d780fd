package io.ringstream.ring.head;

import static io.ringstream.ring.protocol.RingMessages.MAIN_FOREST;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Refusal;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.ErrorResponse;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.ring.protocol.RingMessages.GatheredAnswer;
import io.ringstream.ring.protocol.RingMessages.GatheredAnswers;
import io.ringstream.ring.protocol.RingMessages.GatheredQuestions;
import io.ringstream.ring.protocol.RingMessages.LookUpInView;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.LookupResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Takes the clients' questions for this node's heads, singly or gathered. A question's time runs
 * from when it reaches the node, so a loop that is behind does no work for askers who have left.
 */
public final class QuestionIntake {
  private final LoopRpc endpoint;
  private final LongFunction<RingHead> heads;

  private QuestionIntake(LoopRpc endpoint, LongFunction<RingHead> heads) {
    this.endpoint = endpoint;
    this.heads = heads;
  }

  /** {@code heads} declines if that forest's head is elsewhere. */
  public static void serve(LoopRpc endpoint, LongFunction<RingHead> heads) {
    var intake = new QuestionIntake(endpoint, heads);
    intake.serveTimed(LookupRequest.class, (it, since) -> intake.ask(MAIN_FOREST, it, since));
    intake.serveTimed(
        LookUpInView.class, (it, since) -> intake.ask(it.generation(), it.lookup(), since));
    intake.serveTimed(GatheredQuestions.class, intake::askAll);
  }

  private <R, Q extends RpcRequest<R>> void serveTimed(
      Class<Q> type, BiFunction<Q, Long, CompletableFuture<R>> handler) {
    endpoint
        .peers()
        .serve(
            type,
            request -> {
              long arrivedMillis = endpoint.loop().nowMillis();
              return endpoint.loop().submit(() -> handler.apply(request, arrivedMillis));
            });
  }

  private CompletableFuture<LookupResponse> ask(
      long forest, LookupRequest question, long arrivedMillis) {
    try {
      return endpoint.loop().nowMillis() - arrivedMillis < question.timeoutMillis()
          ? heads.apply(forest).ask(question, arrivedMillis)
          : failedFuture(RpcException.declined("the head was too busy to read the question"));
    } catch (Refusal | RpcException refused) {
      return failedFuture(refused);
    }
  }

  private CompletableFuture<GatheredAnswers> askAll(
      GatheredQuestions gathered, long arrivedMillis) {
    return Futures.all(
            gathered.questions().stream()
                .map(it -> ask(gathered.forest(), it, arrivedMillis).handle(QuestionIntake::answer))
                .toList())
        .thenApply(GatheredAnswers::new);
  }

  private static GatheredAnswer answer(
      @Nullable LookupResponse response, @Nullable Throwable failure) {
    return new GatheredAnswer(response, failure == null ? null : ErrorResponse.of(failure));
  }
}
