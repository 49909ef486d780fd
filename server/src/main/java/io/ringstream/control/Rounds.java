package io.ringstream.control;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Refusal;
import io.ringstream.consensus.ReplicatedLog;
import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Commits one draft at a time, and answers every petition that went into it.
 *
 * <p>A read, or a round that changes nothing, writes nothing. It waits until a majority has
 * confirmed that this leader still led after the request arrived (Raft's ReadIndex). One
 * confirmation serves all who wait, and does not queue behind a round's sync.
 */
final class Rounds {
  private static final long IDLE_MILLIS = 100;

  private final ReplicatedLog<Boolean> log;
  private final ControlMachine machine;
  private final Loop loop;
  private final long paceMillis;
  private final Listener listener;
  private List<Petition<?>> petitions = new ArrayList<>();
  private List<Petition<?>> reads = new ArrayList<>();
  private boolean busy;
  private boolean confirming;
  private boolean ended;
  private long lastStartMillis = Long.MIN_VALUE / 2;
  private long lastConfirmMillis = Long.MIN_VALUE / 2;

  /** The leader's part in each round. */
  interface Listener {
    void beforePetitions(Draft draft);

    void afterPetitions(Draft draft);

    void committed(ControlState state);
  }

  private static final class Petition<R> {
    final CompletableFuture<R> reply = new CompletableFuture<>();
    final Consumer<Draft> decision;
    final Function<ControlState, R> answer;
    @Nullable Refusal refusal;

    Petition(Consumer<Draft> decision, Function<ControlState, R> answer) {
      this.decision = decision;
      this.answer = answer;
    }

    void decide(Draft draft) {
      try {
        decision.accept(draft);
      } catch (Refusal refused) {
        refusal = refused;
      }
    }

    void answer(ControlState state) {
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

  Rounds(
      ReplicatedLog<Boolean> log,
      ControlMachine machine,
      Loop loop,
      long paceMillis,
      Listener listener) {
    this.log = log;
    this.machine = machine;
    this.loop = loop;
    this.paceMillis = paceMillis;
    this.listener = listener;
    loop.execute(this::tick);
  }

  ControlState state() {
    return requireNonNull(machine.state());
  }

  /**
   * {@code decision} may refuse, before it changes anything; {@code answer} sees what was
   * committed.
   */
  <R> CompletableFuture<R> petition(Consumer<Draft> decision, Function<ControlState, R> answer) {
    var petition = new Petition<>(decision, answer);
    petitions.add(petition);
    schedule();
    return petition.reply;
  }

  /** {@code answer} sees all that the listener knows now, committed. */
  <R> CompletableFuture<R> afterNextRound(Function<ControlState, R> answer) {
    return petition(_ -> {}, answer);
  }

  /** {@code answer} sees all that any leader had answered when this was called. */
  <R> CompletableFuture<R> read(Function<ControlState, R> answer) {
    var read = new Petition<>(_ -> {}, answer);
    reads.add(read);
    scheduleConfirmation();
    return read.reply;
  }

  boolean hasEnded() {
    return ended;
  }

  void end() {
    ended = true;
    fail(petitions);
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
    List<Petition<?>> heard = petitions;
    petitions = new ArrayList<>();
    var draft = new Draft(state());
    listener.beforePetitions(draft);
    heard.forEach(petition -> petition.decide(draft));
    listener.afterPetitions(draft);
    if (!draft.isChanged()) {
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
        log.append(Wire.encode(draft.toRound())),
        counted -> finish(heard, counted),
        _ -> finish(heard, false));
  }

  private void finish(List<Petition<?>> heard, boolean counted) {
    if (!counted || ended) {
      fail(heard);
      end();
      return;
    }
    ControlState state = state();
    listener.committed(state);
    heard.forEach(petition -> petition.answer(state));
    busy = false;
    if (!petitions.isEmpty()) {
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
    List<Petition<?>> heard = reads;
    reads = new ArrayList<>();
    lastConfirmMillis = loop.nowMillis();
    loop.when(log.confirmLeadership(), _ -> confirmed(heard, true), _ -> confirmed(heard, false));
  }

  private void confirmed(List<Petition<?>> heard, boolean leads) {
    if (leads && !ended) {
      heard.forEach(read -> read.answer(state()));
    } else {
      fail(heard);
    }
    confirming = false;
    scheduleConfirmation();
  }

  private static void fail(List<Petition<?>> unanswered) {
    unanswered.forEach(
        petition ->
            petition.reply.completeExceptionally(PeerFailure.unknown("control's leader changed")));
  }
}
