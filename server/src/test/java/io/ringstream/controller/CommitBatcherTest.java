package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Refusal;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.TimeTrust;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.ManualLog;
import io.ringstream.platform.rpc.RpcException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Every write takes one watermark, and every reply is the watermark that its request saw. */
class CommitBatcherTest {
  private static final long PACE_MILLIS = 10;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ControllerStateMachine machine = founded(1);
  private final ManualLog<Boolean> log = new ManualLog<>(machine);
  private final CommitBatcher batcher =
      new CommitBatcher(log, machine, loop, PACE_MILLIS, new IdleListener());

  private static final class IdleListener implements CommitBatcher.Listener {
    @Override
    public void beforePendingRequests(NextControllerState pendingState) {}

    @Override
    public void afterPendingRequests(NextControllerState pendingState) {}

    @Override
    public void committed(ControllerState state) {}
  }

  static ControllerStateMachine founded(int nodes) {
    var machine = new ControllerStateMachine();
    machine.apply(
        CborCodec.encode(
            ControllerStateMachine.Round.founding(
                TestMetadata.founding(nodes), TimeTrust.OF_NEW_CLUSTER)));
    return machine;
  }

  @Test
  void writesThatArriveDuringACommitShareTheNextOne() {
    var first = write();
    var second = write();
    var third = write();
    assertThat(log.waitingAppends()).isOne();
    assertThat(first).isNotDone();

    run(log::commit);
    assertThat(first).isCompletedWithValue(1L);
    assertThat(List.of(second, third)).noneMatch(CompletableFuture::isDone);

    run(log::commit);
    assertThat(second).isCompletedWithValue(3L);
    assertThat(third).isCompletedWithValue(3L);
    assertThat(log.waitingAppends()).isZero();
  }

  @Test
  void aReadIsAnsweredOnlyByAConfirmationThatBeganAfterItArrived() {
    var early = read();
    var late = read();
    var later = read();
    assertThat(early).isNotDone();
    assertThat(log.waitingConfirmations()).isOne();

    run(log::confirm);
    assertThat(early).isCompleted();
    assertThat(List.of(late, later)).noneMatch(CompletableFuture::isDone);

    run(log::confirm);
    assertThat(late).isCompleted();
    assertThat(later).isCompleted();
    assertThat(log.waitingAppends()).isZero();
  }

  @Test
  void aReadNeitherWaitsForACommitNorSeesItEarly() {
    var write = write();
    var read = read();

    run(log::confirm);

    assertThat(read).isCompletedWithValue(0L);
    assertThat(write).isNotDone();
  }

  @Test
  void aRefusalWritesNothingAndWaitsForAConfirmation() {
    var refusal = Refusal.unavailable("no");
    var refused =
        request(
            _ -> {
              throw refusal;
            });
    assertThat(refused).isNotDone();
    assertThat(log.waitingAppends()).isZero();

    run(log::confirm);

    assertThat(refused.exceptionNow()).isSameAs(refusal);
  }

  @Test
  void aFailedConfirmationFailsItsReadsAndNoLaterOnes() {
    var early = read();
    var late = read();

    run(log::failConfirmation);
    run(log::confirm);

    assertInDoubt(early);
    assertThat(late).isCompleted();
  }

  @Test
  void nothingIsAnsweredAfterTheEnd() {
    var replies = List.of(write(), write(), read(), read());

    batcher.end();
    run(log::commit);
    run(log::confirm);
    loop.runFor(1_000);

    replies.forEach(CommitBatcherTest::assertInDoubt);
    assertThat(log.waitingAppends()).isZero();
    assertThat(log.waitingConfirmations()).isZero();
  }

  @Test
  void aFailedAppendEndsTheLeadership() {
    var replies = List.of(write(), write());

    run(log::failAppend);

    replies.forEach(CommitBatcherTest::assertInDoubt);
    assertThat(batcher.hasEnded()).isTrue();
  }

  @Test
  void aRoundThatAnotherLeaderHasOvertakenEndsTheLeadership() {
    var write = write();
    machine.apply(CborCodec.encode(new NextControllerState(batcher.state()).toRound()));

    run(log::commit);

    assertInDoubt(write);
    assertThat(batcher.hasEnded()).isTrue();
  }

  private CompletableFuture<Long> write() {
    return request(NextControllerState::nextWatermark);
  }

  private CompletableFuture<Long> request(Consumer<NextControllerState> decision) {
    var reply = batcher.pendingRequest(decision, state -> state.ledger().watermark());
    loop.runFor(PACE_MILLIS);
    return reply;
  }

  private CompletableFuture<Long> read() {
    var reply = batcher.read(state -> state.ledger().watermark());
    loop.runFor(PACE_MILLIS);
    return reply;
  }

  private void run(Runnable event) {
    event.run();
    loop.runFor(PACE_MILLIS);
  }

  private static void assertInDoubt(CompletableFuture<Long> reply) {
    assertThat(reply.exceptionNow())
        .isInstanceOfSatisfying(
            RpcException.class, it -> assertThat(it.kind()).isEqualTo(RpcException.Kind.UNKNOWN));
  }
}
