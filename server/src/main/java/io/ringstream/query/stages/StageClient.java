package io.ringstream.query.stages;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.ringstream.api.Link;
import io.ringstream.directory.DirectoryMessages.LookedUp;
import io.ringstream.directory.LabelLookupClient;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.NameRecord;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.file.ForestLayout;
import io.ringstream.home.Attempt;
import io.ringstream.home.HomeClient;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.model.Label;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.query.base.BaseReader;
import io.ringstream.query.base.DirectoryBaseSource;
import io.ringstream.ring.protocol.RingMessages.LookUpInStage;
import io.ringstream.ring.protocol.RingMessages.ReadAttempt;
import io.ringstream.ring.protocol.RingMessages.StageRef;
import io.ringstream.ring.protocol.StageReadMessages.InStage;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Reads the stages of the forest that gave one answer, wherever they are by now. A stage may retire
 * in the middle of a question, so each read goes by the newest metadata.
 */
public record StageClient(LoopRpc endpoint, MetadataCache metadataCache, RingEpochId ringEpoch) {
  private static final long TIMEOUT_MILLIS = 3_000;

  /** A replica that is silent leaves time to ask another. */
  private static final long REPLICA_TIMEOUT_MILLIS = 1_500;

  /** Bounds the files that one request opens. */
  private static final int STAGES_PER_REQUEST = 64;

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

  /** Reads parts of any stages at once, in few requests, and returns a result for each part. */
  <P extends InStage, R, T> CompletableFuture<List<T>> readEach(
      List<P> parts,
      BiFunction<StageRef, List<P>, RpcRequest<R>> request,
      Function<R, List<T>> results) {
    Map<Integer, List<P>> byStage =
        parts.stream().collect(groupingBy(InStage::stage, TreeMap::new, toList()));
    var found = new IdentityHashMap<P, T>();
    var reads = new ArrayList<CompletableFuture<Void>>();
    for (List<Integer> stages : storedTogether(byStage.keySet())) {
      List<P> some =
          stages.stream().flatMap(stage -> requireNonNull(byStage.get(stage)).stream()).toList();
      reads.add(
          read(stages.getFirst(), at -> request.apply(at, some))
              .thenApply(results)
              .thenAccept(all -> Streams.forEachPair(some.stream(), all.stream(), found::put)));
    }
    return Futures.all(reads)
        .thenApply(_ -> parts.stream().map(part -> requireNonNull(found.get(part))).toList());
  }

  BaseReader base(Function<List<Long>, CompletableFuture<List<Link>>> links) {
    return new BaseReader(new DirectoryBaseSource(directory(), generation(), links));
  }

  public ForestLayout layout() {
    return generation().directory().layout();
  }

  /** The records of names that the answer's graph has. */
  CompletableFuture<List<NameRecord>> names(List<Label> fingerprints) {
    return lookUpNames(Label.flatten(fingerprints), 0)
        .thenApply(
            found -> {
              checkState(found.foundCount() == fingerprints.size(), "a member has no record");
              return IntStream.range(0, fingerprints.size())
                  .mapToObj(i -> found.record(i, fingerprints.get(i)))
                  .toList();
            });
  }

  /** Which of some names the forest has met from that stage on. It may tell of other stages too. */
  public CompletableFuture<IntPredicate> hasMet(long[] fingerprints, int fromStage) {
    return lookUpNames(fingerprints, fromStage).thenApply(found -> found::isFound);
  }

  /**
   * Looks labels up in a range of stages, on disk and in memory at once. What a builder says of a
   * label's set may be newer than the answer's watermark; the label's block never changes.
   */
  CompletableFuture<LabelLookupResults> lookUp(long[] labels, StageLookupRange range) {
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

  /**
   * Finds every name that an answer of this ring epoch had, and perhaps later ones. Only the head
   * knows for sure which nodes have them.
   */
  private CompletableFuture<NameLookupResults> lookUpNames(long[] fingerprints, int fromEra) {
    ForestGeneration generation = generation();
    CompletableFuture<Attempt> latest =
        generation.ring().hasLineup()
            ? endpoint.call(generation.head(), new ReadAttempt(ringEpoch), TIMEOUT_MILLIS)
            : CompletableFuture.completedFuture(null);
    return latest.thenCompose(
        attempt ->
            new HomeClient(endpoint)
                .lookUpNames(generation, fingerprints, fromEra, Long.MAX_VALUE, 0, attempt));
  }

  /** A stage in memory is by itself, and the retired stages of a partition are together. */
  private List<List<Integer>> storedTogether(Set<Integer> stages) {
    DirectoryAssignment directory = generation().directory();
    return stages.stream()
        .collect(
            groupingBy(
                stage ->
                    stage < directory.retired() ? ~directory.partitioning().ofStage(stage) : stage,
                TreeMap::new,
                toList()))
        .values()
        .stream()
        .flatMap(together -> Lists.partition(together, STAGES_PER_REQUEST).stream())
        .toList();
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
    return metadataCache
        .metadata()
        .forests()
        .generation(ringEpoch)
        .orElseThrow(StageClient::ringHasChanged);
  }

  private static RpcException ringHasChanged() {
    return RpcException.declined("the ring has changed");
  }
}
