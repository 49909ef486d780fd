package io.ringstream.question;

import io.ringstream.directory.DirectoryClient;
import io.ringstream.directory.DirectoryMessages.LookedUp;
import io.ringstream.forest.Entries;
import io.ringstream.forest.StageRange;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Futures;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Request;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.ring.RingMessages.LookUpInStage;
import io.ringstream.ring.RingMessages.StageRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reads the stages of the forest that gave one answer, wherever they are by now. A stage may retire
 * in the middle of a question, so each read goes by the newest plan.
 */
record StageClient(Endpoint endpoint, Briefing briefing, LayoutId layout) {
  private static final long TIMEOUT_MILLIS = 3_000;

  /** A replica that is silent leaves time to ask another. */
  private static final long REPLICA_TIMEOUT_MILLIS = 1_500;

  <R> CompletableFuture<R> read(int stage, Function<StageRef, Request<R>> request) {
    Generation generation = generation();
    if (stage >= generation.directory().retired()) {
      return readInMemory(generation, stage, request);
    }
    int partition = generation.directory().partitioning().ofStage(stage);
    return endpoint.callAny(
        directory().replicas(generation, partition),
        request.apply(new StageRef(layout, stage, true)),
        REPLICA_TIMEOUT_MILLIS);
  }

  /**
   * Looks labels up in a range of stages, on disk and in memory at once. What a builder says of a
   * label's set may be newer than the answer's watermark; the label's block never changes.
   */
  CompletableFuture<Entries> lookUp(long[] labels, StageRange range) {
    Generation generation = generation();
    int retired = generation.directory().retired();
    List<CompletableFuture<LookedUp>> inMemory =
        IntStream.range(Math.max(range.from(), retired), labels.length == 0 ? 0 : range.to())
            .mapToObj(stage -> readInMemory(generation, stage, at -> new LookUpInStage(at, labels)))
            .toList();
    int[] places = IntStream.range(0, labels.length / 2).toArray();
    return directory()
        .lookUp(generation.id(), labels, range.endingBy(retired))
        .thenCombine(
            Futures.all(inMemory),
            (found, replies) -> {
              replies.forEach(reply -> found.merge(reply.entries(), places, range));
              return found;
            });
  }

  private <R> CompletableFuture<R> readInMemory(
      Generation generation, int stage, Function<StageRef, Request<R>> request) {
    if (!generation.ring().has(stage)) {
      throw ringHasChanged();
    }
    return endpoint.call(
        generation.ring().post(stage).host(),
        request.apply(new StageRef(layout, stage, false)),
        TIMEOUT_MILLIS);
  }

  private DirectoryClient directory() {
    return new DirectoryClient(endpoint, briefing, true);
  }

  private Generation generation() {
    return briefing.plan().generation(layout).orElseThrow(StageClient::ringHasChanged);
  }

  private static PeerFailure ringHasChanged() {
    return PeerFailure.declined("the ring has changed");
  }
}
