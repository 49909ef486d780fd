package io.ringstream.controller;

import io.ringstream.controller.state.ControllerState;
import io.ringstream.platform.loop.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The active controller's replies that are held until there is something new to report. */
final class LongPolls {
  private static final long HOLD_MILLIS = 250;

  /** It spreads the gatherers' replies over the period. */
  private static final long PHASE_STEP_MILLIS = 97;

  private final EventLoop loop;
  private final Supplier<ControllerState> committed;
  private final BuildPace pace;
  private final Set<Held<?>> held = new LinkedHashSet<>();

  private record Held<R>(
      Predicate<ControllerState> isDue,
      Function<ControllerState, R> answer,
      CompletableFuture<R> reply) {
    void send(ControllerState state) {
      reply.complete(answer.apply(state));
    }
  }

  LongPolls(EventLoop loop, Supplier<ControllerState> committed, BuildPace pace) {
    this.pace = pace;
    this.loop = loop;
    this.committed = committed;
  }

  <R> CompletableFuture<R> hold(
      Predicate<ControllerState> isDue, Function<ControllerState, R> answer) {
    return hold(pace.waitMillis(HOLD_MILLIS), isDue, answer);
  }

  /**
   * The same, but all holds for one gatherer end at the same moments. So the nodes of its row fall
   * into step, and their next heartbeats share a request.
   */
  <R> CompletableFuture<R> holdInPhase(
      int gatherer, Predicate<ControllerState> isDue, Function<ControllerState, R> answer) {
    long period = pace.waitMillis(HOLD_MILLIS);
    long phase = Math.floorMod(loop.nowMillis() + PHASE_STEP_MILLIS * gatherer, period);
    return hold(period - phase, isDue, answer);
  }

  private <R> CompletableFuture<R> hold(
      long millis, Predicate<ControllerState> isDue, Function<ControllerState, R> answer) {
    var waiting = new Held<>(isDue, answer, new CompletableFuture<>());
    if (isDue.test(committed.get())) {
      waiting.send(committed.get());
    } else {
      held.add(waiting);
      loop.after(millis, () -> release(waiting));
    }
    return waiting.reply();
  }

  void releaseDue(ControllerState state) {
    List<Held<?>> due = held.stream().filter(reply -> reply.isDue().test(state)).toList();
    due.forEach(this::release);
  }

  void releaseAll() {
    List.copyOf(held).forEach(this::release);
  }

  private void release(Held<?> waiting) {
    if (held.remove(waiting)) {
      waiting.send(committed.get());
    }
  }
}
