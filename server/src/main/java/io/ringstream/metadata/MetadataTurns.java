package io.ringstream.metadata;

import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Runs the steps that change a {@link MetadataCache} in order, on the thread that owns it. A step
 * may have another thread write a file. Later steps then wait, but the owner goes on with its other
 * work.
 */
final class MetadataTurns {
  private final Executor owner;
  private final Executor writer;

  /** Each caller waits for its last step before it adds another, so there are only a few. */
  private final Deque<Runnable> waiting = new ArrayDeque<>();

  private boolean isWriting;

  MetadataTurns(Executor owner, Executor writer) {
    this.owner = owner;
    this.writer = writer;
  }

  boolean isWriting() {
    return isWriting;
  }

  void add(Runnable step) {
    waiting.add(step);
    runWaiting();
  }

  /** Completes when the steps so far have ended. */
  CompletableFuture<Done> end() {
    var ended = new CompletableFuture<Done>();
    add(() -> ended.complete(Done.DONE));
    return ended;
  }

  /** Only a step may call this, and only once. {@code next} runs before any other step. */
  void write(Runnable files, Runnable next) {
    isWriting = true;
    writer.execute(
        () -> {
          files.run();
          owner.execute(
              () -> {
                isWriting = false;
                next.run();
                runWaiting();
              });
        });
  }

  private void runWaiting() {
    while (!isWriting && !waiting.isEmpty()) {
      waiting.remove().run();
    }
  }
}
