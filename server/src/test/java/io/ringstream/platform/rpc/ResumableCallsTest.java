package io.ringstream.platform.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.rpc.ResumableCalls.ResumableCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResumableCallsTest {
  /** What happens to each of the next messages. Later ones are delivered. */
  private final Queue<Function<RequestEnvelope, CompletableFuture<EncodedMessage>>> fates =
      new ArrayDeque<>();

  private final List<RequestEnvelope> sent = new ArrayList<>();
  private final ResumableCalls caller = newProcess();
  private ResumableCalls server = newProcess();
  private int served;

  record Count(int served) implements RpcRequest<Count> {}

  @BeforeEach
  void meet() {
    assertThat(replyOf(call())).isEqualTo(1);
  }

  @Test
  void aCallIsServedOnceWhetherItsRequestOrItsReplyIsLost() {
    fates.add(_ -> failedFuture(OutboundConnection.BROKEN));
    loseReplyAnd(() -> {});
    loseReplyAnd(() -> {});
    assertThat(replyOf(call())).isEqualTo(2);
    assertThat(served).isEqualTo(2);
  }

  @Test
  void aReplyIsKeptWhileLaterCallsOvertakeItsCall() {
    loseReplyAnd(() -> assertThat(replyOf(call())).isEqualTo(3));
    assertThat(replyOf(call())).isEqualTo(2);
  }

  @Test
  void aLateCopyOfAFinishedCallIsNotServed() {
    RequestEnvelope first = sent.getLast();
    assertThat(replyOf(call())).isEqualTo(2);
    assertInDoubtAndServedOnce(deliver(first));
  }

  @Test
  void aRestartedNodeDoesNotServeWhatItsLastProcessMayHave() {
    loseReplyAnd(() -> server = newProcess());
    assertInDoubtAndServedOnce(call());
    assertThat(replyOf(call())).isEqualTo(3);
  }

  @Test
  void aCallWhoseReplyWasDroppedIsNotServedAgain() {
    loseReplyAnd(() -> IntStream.range(0, ResumableCalls.KEEP_TICKS).forEach(_ -> server.tick()));
    assertInDoubtAndServedOnce(call());
  }

  @Test
  void aNodeThatForgetsItsCallersServesNoneOfTheirCallsAgain() {
    loseReplyAnd(
        () -> {
          for (int i = 0; i < ResumableCalls.MAX_CALLERS; i++) {
            newProcess().send(RequestEnvelope.of(0, new Count(0), 1_000));
          }
          served -= ResumableCalls.MAX_CALLERS;
          server.tick();
        });
    assertInDoubtAndServedOnce(call());
    assertThat(replyOf(call())).isEqualTo(3);
  }

  @Test
  void aCallStaysInDoubtWhenItsNodeIsThenOutOfReach() {
    loseReplyAnd(() -> {});
    fates.add(_ -> failedFuture(RpcException.declined("out of reach")));
    assertInDoubtAndServedOnce(call());
  }

  private void loseReplyAnd(Runnable meanwhile) {
    fates.add(
        envelope ->
            deliver(envelope)
                .thenRun(meanwhile)
                .thenCompose(_ -> failedFuture(OutboundConnection.BROKEN)));
  }

  private ResumableCalls newProcess() {
    return new ResumableCalls(this::post, _ -> completedFuture(new Count(++served)));
  }

  private CompletableFuture<EncodedMessage> call() {
    return caller.send(RequestEnvelope.of(0, new Count(0), 1_000));
  }

  private CompletableFuture<EncodedMessage> post(RequestEnvelope envelope) {
    sent.add(envelope);
    return fates.isEmpty() ? deliver(envelope) : fates.remove().apply(envelope);
  }

  private CompletableFuture<EncodedMessage> deliver(RequestEnvelope envelope) {
    return server
        .serve(envelope.body().decode(ResumableCall.class))
        .thenApply(EncodedMessage::encode);
  }

  private void assertInDoubtAndServedOnce(CompletableFuture<EncodedMessage> reply) {
    assertThat(((RpcException) reply.exceptionNow()).kind()).isEqualTo(RpcException.Kind.UNKNOWN);
    assertThat(served).isEqualTo(2);
  }

  private static int replyOf(CompletableFuture<EncodedMessage> reply) {
    return reply.resultNow().decode(Count.class).served();
  }
}
