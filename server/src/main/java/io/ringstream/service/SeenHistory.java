package io.ringstream.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Holds one request to the part of the cluster's history that its client has seen. */
public interface SeenHistory {
  /** That of a client which states none. */
  SeenHistory UNSTATED =
      new SeenHistory() {
        @Override
        public CompletableFuture<?> admit() {
          return completedFuture(true);
        }

        @Override
        public CompletableFuture<Optional<String>> afterReply(long leftMillis) {
          return completedFuture(Optional.empty());
        }
      };

  /** Comes before the request is served. It fails if the cluster is found to lack that history. */
  CompletableFuture<?> admit();

  /**
   * Comes once the reply is ready, and fails likewise. Otherwise it gives the mark that covers the
   * reply, for the client to send from now on.
   */
  CompletableFuture<Optional<String>> afterReply(long leftMillis);
}
