package io.ringstream.controller;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Refusal;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.raft.AppendPacer;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Group commit for the controller: it commits one pending state at a time (a <i>round</i>), and
 * then answers every request that went into it.
 *
 * <p>A read, or a round that changes nothing, writes nothing. It waits until a majority has
 * confirmed that this leader still led after the request arrived (Raft's ReadIndex). One
 * confirmation serves all who wait, and does not queue behind a round's sync.
 */
final class CommitBatcher {
  private static final long IDLE_MILLIS = 100;
  private static final int MANY_REQUESTS = 3;

  /** Every fresh question waits for a confirmation, which costs far less than a round. */
  private static final long CONFIRM_EVERY_MILLIS = 10;

  private final ReplicatedLog<Boolean> log;
  private final ControllerStateMachine machine;
  private final EventLoop loop;
  private final long paceMillis;
  private final AppendPacer pacer;
  private final Listener listener;
  private List<PendingRequest<?>> pendingRequests = new ArrayList<>();
  private List<PendingRequest<?>> reads = new ArrayList<>();
  private int gatheredRequests;
  private Phase round = Phase.IDLE;
  private Phase confirmation = Phase.IDLE;
  private boolean ended;
  private long lastConfirmMillis = Long.MIN_VALUE / 2;

  /** Where a round or a confirmation stands. There is at most one of each at a time. */
  private enum Phase {
    IDLE,
    /** It waits for its start, and a request that arrives now joins it. */
    SCHEDULED,
    /** It has taken its requests, and one that arrives now waits for the next. */
    IN_PROGRESS
  }

  /** The callbacks by which the active controller takes part in each round. */
  interface Listener {
    void beforePendingRequests(NextControllerState pendingState);

    void afterPendingRequests(NextControllerState pendingState);

    void committed(ControllerState state);

    /** How long to wait for the next round, if no request comes. */
    default long idleMillis(long usualMillis) {
      return usualMillis;
    }
  }

  private static final class PendingRequest<R> {
    final CompletableFuture<R> reply = new CompletableFuture<>();
    final Consumer<NextControllerState> decision;
    final Function<ControllerState, R> answer;
    @Nullable Refusal refusal;

    PendingRequest(Consumer<NextControllerState> decision, Function<ControllerState, R> answer) {
      this.decision = decision;
      this.answer = answer;
    }

    void decide(NextControllerState pendingState) {
      try {
        decision.accept(pendingState);
      } catch (Refusal refused) {
        refusal = refused;
      }
    }

    void answer(ControllerState state) {
      try {
        if (refusal != null) {
          throw refusal;
        }
        reply.complete(answer.apply(state));
      } catch (Refusal refused) {
        reply.completeExceptionally(refused);
      }
    }
  }

  CommitBatcher(
      ReplicatedLog<Boolean> log,
      ControllerStateMachine machine,
      EventLoop loop,
      long paceMillis,
      Listener listener) {
    this.log = log;
    this.machine = machine;
    this.loop = loop;
    this.paceMillis = paceMillis;
    this.pacer = new AppendPacer(paceMillis, MANY_REQUESTS);
    this.listener = listener;
    loop.execute(this::tick);
  }

  ControllerState state() {
    return requireNonNull(machine.state());
  }

  /**
   * Queues a change for the next round. {@code decision} may refuse, before it changes anything;
   * {@code answer} sees the committed state.
   */
  <R> CompletableFuture<R> pendingRequest(
      Consumer<NextControllerState> decision, Function<ControllerState, R> answer) {
    var pendingRequest = new PendingRequest<>(decision, answer);
    if (pendingRequests.isEmpty()) {
      pacer.noteFirstRequest(loop.nowMillis());
    }
    pendingRequests.add(pendingRequest);
    schedule();
    return pendingRequest.reply;
  }

  /**
   * Answers after the next round, so that {@code answer} sees everything that the listener knows
   * now, committed.
   */
  <R> CompletableFuture<R> afterNextRound(Function<ControllerState, R> answer) {
    return pendingRequest(_ -> {}, answer);
  }

  /** The same for a gatherer's request. That is timed for the round, which need not linger. */
  <R> CompletableFuture<R> gathered(Function<ControllerState, R> answer) {
    var pendingRequest = new PendingRequest<>(_ -> {}, answer);
    pendingRequests.add(pendingRequest);
    gatheredRequests++;
    schedule();
    return pendingRequest.reply;
  }

  /** How long the pace still forbids the next round. */
  long millisToNextRound() {
    return pacer.delayMillis(loop.nowMillis(), loop.isShortOfCpu());
  }

  /**
   * A linearizable read: {@code answer} sees everything that any leader had acknowledged when this
   * was called.
   */
  <R> CompletableFuture<R> read(Function<ControllerState, R> answer) {
    var read = new PendingRequest<>(_ -> {}, answer);
    reads.add(read);
    scheduleConfirmation();
    return read.reply;
  }

  boolean hasEnded() {
    return ended;
  }

  void end() {
    ended = true;
    fail(pendingRequests);
    fail(reads);
  }

  private void tick() {
    if (!ended) {
      schedule();
      loop.after(listener.idleMillis(IDLE_MILLIS), this::tick);
    }
  }

  private void schedule() {
    if (round == Phase.IDLE) {
      round = Phase.SCHEDULED;
      loop.after(millisToNextRound(), this::run);
    }
  }

  private void run() {
    if (ended) {
      return;
    }
    round = Phase.IN_PROGRESS;
    List<PendingRequest<?>> batch = pendingRequests;
    pendingRequests = new ArrayList<>();
    int gathered = gatheredRequests;
    gatheredRequests = 0;
    var pendingState = new NextControllerState(state());
    listener.beforePendingRequests(pendingState);
    batch.forEach(pendingRequest -> pendingRequest.decide(pendingState));
    listener.afterPendingRequests(pendingState);
    // The gatherers keep in step with the rounds, even with those that change nothing.
    if (pendingState.isChanged() || gathered > 0) {
      pace(batch.size() - gathered, gathered);
    }
    if (!pendingState.isChanged()) {
      round = Phase.IDLE;
      if (!batch.isEmpty()) {
        listener.committed(state());
        reads.addAll(batch);
        scheduleConfirmation();
      }
      return;
    }
    loop.when(
        log.append(CborCodec.encode(pendingState.toRound())),
        applied -> finish(batch, applied),
        _ -> finish(batch, false));
  }

  /** Beside gathered reports, the direct ones are those that were late, and must not wait more. */
  private void pace(int direct, int gathered) {
    pacer.setInterval(Math.max(paceMillis, MinAppendInterval.afterRoundMillis(direct, gathered)));
    pacer.noteAppend(loop.nowMillis(), gathered > 0 ? 0 : direct);
  }

  private void finish(List<PendingRequest<?>> batch, boolean applied) {
    if (!applied || ended) {
      fail(batch);
      end();
      return;
    }
    ControllerState state = state();
    listener.committed(state);
    batch.forEach(pendingRequest -> pendingRequest.answer(state));
    round = Phase.IDLE;
    if (!pendingRequests.isEmpty()) {
      schedule();
    }
  }

  private void scheduleConfirmation() {
    if (confirmation == Phase.IDLE && !reads.isEmpty()) {
      confirmation = Phase.SCHEDULED;
      loop.after(
          Math.max(0, lastConfirmMillis + CONFIRM_EVERY_MILLIS - loop.nowMillis()), this::confirm);
    }
  }

  private void confirm() {
    if (ended) {
      return;
    }
    confirmation = Phase.IN_PROGRESS;
    List<PendingRequest<?>> batch = reads;
    reads = new ArrayList<>();
    lastConfirmMillis = loop.nowMillis();
    loop.when(log.confirmLeadership(), _ -> confirmed(batch, true), _ -> confirmed(batch, false));
  }

  private void confirmed(List<PendingRequest<?>> batch, boolean leads) {
    if (leads && !ended) {
      batch.forEach(read -> read.answer(state()));
    } else {
      fail(batch);
    }
    confirmation = Phase.IDLE;
    scheduleConfirmation();
  }

  private static void fail(List<PendingRequest<?>> unanswered) {
    unanswered.forEach(
        pendingRequest ->
            pendingRequest.reply.completeExceptionally(
                RpcException.unknown("the active controller changed")));
  }
}
