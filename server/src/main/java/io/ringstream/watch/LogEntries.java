package io.ringstream.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Groups a pass's findings into log entries of a bounded size. */
final class LogEntries {
  /** Keeps a log entry small, and the time that every member takes to apply it. */
  static final int NAMES_PER_ENTRY = 4_000;

  /** What a change costs to apply, apart from its names. */
  private static final int OVERHEAD_NAMES = 50;

  private final List<List<WatchLogRecord>> all = new ArrayList<>();
  private int room = -1;

  void add(WatchLogRecord change, int names) {
    if (names > room) {
      all.add(new ArrayList<>());
      room = NAMES_PER_ENTRY;
    }
    all.getLast().add(change);
    room -= names + OVERHEAD_NAMES;
  }

  /** Commits one entry after another. {@code update} fits a change to the state that it meets. */
  CompletableFuture<?> commit(
      WatchLog log, BiFunction<WatchLogRecord, WatchState, WatchLogRecord> update) {
    CompletableFuture<?> committed = completedFuture(true);
    for (List<WatchLogRecord> entry : all) {
      committed =
          committed.thenCompose(
              _ -> log.commit(state -> entry.stream().map(it -> update.apply(it, state)).toList()));
    }
    return committed;
  }
}
