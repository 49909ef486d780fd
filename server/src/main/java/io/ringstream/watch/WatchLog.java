package io.ringstream.watch;

import io.ringstream.model.Label;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The controller's log, as the evaluator and the dispatcher see it during one leader's term. */
public interface WatchLog {
  /**
   * What has been committed.
   *
   * @param key the secret under which names are fingerprinted
   * @param generation the one that serves
   * @param ringEpoch that generation's
   * @param watermark the newest that a ring may reach
   * @param newestWatermark higher than that only while the rings are frozen
   */
  record View(
      WatchState state,
      Label key,
      long generation,
      long ringEpoch,
      long watermark,
      long newestWatermark) {}

  View view();

  /**
   * How far the time of day is ahead of the last time that is not in doubt. No name expires in
   * between.
   */
  long doubtfulMillis();

  /** Commits the changes in one entry. It fails only if the term has ended. */
  default CompletableFuture<?> commit(List<WatchLogRecord> changes) {
    return commit(_ -> changes);
  }

  /** The same, for changes that depend on the state to which they are applied. */
  CompletableFuture<?> commit(Function<WatchState, List<WatchLogRecord>> changes);

  /** Completes once a majority has confirmed that this node still led when this was called. */
  CompletableFuture<?> confirmLeadership();

  boolean hasEnded();
}
