package io.ringstream.watch;

import io.ringstream.model.Label;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The controller's log, as the evaluator and the dispatcher see it during one leader's term. */
public interface WatchLog {
  /**
   * What has been committed.
   *
   * @param key the secret under which names are fingerprinted
   * @param generation the one that serves
   * @param ringEpoch that generation's
   */
  record View(WatchState state, Label key, long generation, long ringEpoch, long watermark) {}

  View view();

  /** Commits the changes in one entry. It fails only if the term has ended. */
  CompletableFuture<?> commit(List<WatchLogRecord> changes);

  /** Completes once a majority has confirmed that this node still led when this was called. */
  CompletableFuture<?> confirmLeadership();

  boolean hasEnded();
}
