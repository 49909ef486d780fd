package io.ringstream.query.stages;

import io.ringstream.directory.DirectoryMessages.LookedUp;
import io.ringstream.directory.LabelLookupClient;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.ring.protocol.RingMessages.LookUpInStage;
import io.ringstream.ring.protocol.RingMessages.StageRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reads the stages of the forest that gave one answer, wherever they are by now. A stage may retire
 * in the middle of a question, so each read goes by the newest metadata.
 */
public record StageClient(LoopRpc endpoint, MetadataCache metadataCache, RingEpochId ringEpoch) {
  private static final long TIMEOUT_MILLIS = 3_000;

  /** A replica that is silent leaves time to ask another. */
  private static final long REPLICA_TIMEOUT_MILLIS = 1_500;

  <R> CompletableFuture<R> read(int stage, Function<StageRef, RpcRequest<R>> request) {
    ForestGeneration generation = generation();
    if (stage >= generation.directory().retired()) {
      return readInMemory(generation, stage, request);
    }
    int partition = generation.directory().partitioning().ofStage(stage);
    return endpoint.callAny(
        directory().replicas(generation, partition),
        request.apply(new StageRef(ringEpoch, stage, true)),
        REPLICA_TIMEOUT_MILLIS);
  }

  /**
   * Looks labels up in a range of stages, on disk and in memory at once. What a builder says of a
   * label's set may be newer than the answer's watermark; the label's block never changes.
   */
  public CompletableFuture<LabelLookupResults> lookUp(long[] labels, StageLookupRange range) {
    ForestGeneration generation = generation();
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
      ForestGeneration generation, int stage, Function<StageRef, RpcRequest<R>> request) {
    if (!generation.ring().has(stage)) {
      throw ringHasChanged();
    }
    return endpoint.call(
        generation.ring().assignment(stage).host(),
        request.apply(new StageRef(ringEpoch, stage, false)),
        TIMEOUT_MILLIS);
  }

  private LabelLookupClient directory() {
    return new LabelLookupClient(endpoint, metadataCache, true);
  }

  private ForestGeneration generation() {
    return metadataCache.metadata().generation(ringEpoch).orElseThrow(StageClient::ringHasChanged);
  }

  private static RpcException ringHasChanged() {
    return RpcException.declined("the ring has changed");
  }
}
