package io.ringstream.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Serializes users' writes of watches, because an upload spans several rounds and the state holds
 * only one. A write that must wait for a check gives up its turn meanwhile. The {@link ChangeFence}
 * keeps it from undoing a later write to the same watch.
 */
final class WatchWriteQueue {
  private static final int MAX_WRITES = 64;
  private static final long MAX_BYTES = 16 << 20;

  private final Supplier<CompletableFuture<?>> afterThaw;

  private final List<Write> unanswered = new ArrayList<>();

  private CompletableFuture<?> lastTurn = completedFuture(true);

  private static final class Write {
    final String by;
    final long bytes;
    boolean hasWaited;

    Write(String by, long bytes) {
      this.by = by;
      this.bytes = bytes;
    }
  }

  WatchWriteQueue(Supplier<CompletableFuture<?>> afterThaw) {
    this.afterThaw = afterThaw;
  }

  /**
   * Completes once the write is committed.
   *
   * @param attempt runs in the write's turn, and gives false if {@code check} must come first
   */
  CompletableFuture<?> submit(
      String by,
      long bytes,
      Supplier<CompletableFuture<Boolean>> attempt,
      Supplier<CompletableFuture<?>> check) {
    var write = new Write(by, bytes);
    requireRoom(write, false);
    unanswered.add(write);
    return run(write, attempt, check).whenComplete((_, _) -> unanswered.remove(write));
  }

  private CompletableFuture<Boolean> run(
      Write write,
      Supplier<CompletableFuture<Boolean>> attempt,
      Supplier<CompletableFuture<?>> check) {
    CompletableFuture<Boolean> turn =
        lastTurn.thenCompose(_ -> afterThaw.get()).thenCompose(_ -> attempt.get());
    lastTurn = turn.handle((_, _) -> true);
    return turn.thenCompose(
        isCommitted -> {
          if (isCommitted) {
            return completedFuture(true);
          } else if (!write.hasWaited) {
            requireRoom(write, true);
            write.hasWaited = true;
          }
          return check.get().thenCompose(_ -> run(write, attempt, check));
        });
  }

  /** Writes that wait for checks have their own room, so that they never crowd out the others. */
  private void requireRoom(Write write, boolean toWait) {
    List<Write> others = unanswered.stream().filter(it -> it.hasWaited == toWait).toList();
    if (others.stream().filter(it -> !toWait || it.by.equals(write.by)).count() >= MAX_WRITES
        || others.stream().mapToLong(it -> it.bytes).sum() + write.bytes > MAX_BYTES) {
      throw new Refusal(Code.BACKPRESSURE, "Other watches are being set. Send it again.");
    }
  }
}
