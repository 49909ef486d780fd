package io.ringstream.controller;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Refusal;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.PendingState;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.loop.EventLoop;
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

  private final ReplicatedLog<Boolean> log;
  private final ControllerStateMachine machine;
  private final EventLoop loop;
  private final long paceMillis;
  private final Listener listener;
  private List<PendingRequest<?>> pendingRequests = new ArrayList<>();
  private List<PendingRequest<?>> reads = new ArrayList<>();
  private boolean busy;
  private boolean confirming;
  private boolean ended;
  private long lastStartMillis = Long.MIN_VALUE / 2;
  private long lastConfirmMillis = Long.MIN_VALUE / 2;

  /** The callbacks by which the active controller takes part in each round. */
  interface Listener {
    void beforePendingRequests(PendingState pendingState);

    void afterPendingRequests(PendingState pendingState);

    void committed(ControllerState state);
  }

  private static final class PendingRequest<R> {
    final CompletableFuture<R> reply = new CompletableFuture<>();
    final Consumer<PendingState> decision;
    final Function<ControllerState, R> answer;
    @Nullable Refusal refusal;

    PendingRequest(Consumer<PendingState> decision, Function<ControllerState, R> answer) {
      this.decision = decision;
      this.answer = answer;
    }

    void decide(PendingState pendingState) {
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
      Consumer<PendingState> decision, Function<ControllerState, R> answer) {
    var pendingRequest = new PendingRequest<>(decision, answer);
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
      loop.after(IDLE_MILLIS, this::tick);
    }
  }

  private void schedule() {
    if (!busy) {
      busy = true;
      loop.after(Math.max(0, lastStartMillis + paceMillis - loop.nowMillis()), this::run);
    }
  }

  private void run() {
    if (ended) {
      return;
    }
    List<PendingRequest<?>> heard = pendingRequests;
    pendingRequests = new ArrayList<>();
    var pendingState = new PendingState(state());
    listener.beforePendingRequests(pendingState);
    heard.forEach(pendingRequest -> pendingRequest.decide(pendingState));
    listener.afterPendingRequests(pendingState);
    if (!pendingState.isChanged()) {
      busy = false;
      if (!heard.isEmpty()) {
        listener.committed(state());
        reads.addAll(heard);
        scheduleConfirmation();
      }
      return;
    }
    lastStartMillis = loop.nowMillis();
    loop.when(
        log.append(CborCodec.encode(pendingState.toRound())),
        counted -> finish(heard, counted),
        _ -> finish(heard, false));
  }

  private void finish(List<PendingRequest<?>> heard, boolean counted) {
    if (!counted || ended) {
      fail(heard);
      end();
      return;
    }
    ControllerState state = state();
    listener.committed(state);
    heard.forEach(pendingRequest -> pendingRequest.answer(state));
    busy = false;
    if (!pendingRequests.isEmpty()) {
      schedule();
    }
  }

  private void scheduleConfirmation() {
    if (!confirming && !reads.isEmpty()) {
      confirming = true;
      loop.after(Math.max(0, lastConfirmMillis + paceMillis - loop.nowMillis()), this::confirm);
    }
  }

  private void confirm() {
    if (ended) {
      return;
    }
    List<PendingRequest<?>> heard = reads;
    reads = new ArrayList<>();
    lastConfirmMillis = loop.nowMillis();
    loop.when(log.confirmLeadership(), _ -> confirmed(heard, true), _ -> confirmed(heard, false));
  }

  private void confirmed(List<PendingRequest<?>> heard, boolean leads) {
    if (leads && !ended) {
      heard.forEach(read -> read.answer(state()));
    } else {
      fail(heard);
    }
    confirming = false;
    scheduleConfirmation();
  }

  private static void fail(List<PendingRequest<?>> unanswered) {
    unanswered.forEach(
        pendingRequest ->
            pendingRequest.reply.completeExceptionally(
                RpcException.unknown("the active controller changed")));
  }
}
