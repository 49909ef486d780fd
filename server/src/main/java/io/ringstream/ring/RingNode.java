package io.ringstream.ring;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ChangeMessages.FoldChanges;
import io.ringstream.controller.protocol.ChangeMessages.FoldedChanges;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.directory.DirectoryServer;
import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.ForestContradiction;
import io.ringstream.forest.GroupEvents;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.ring.head.HeadTakeover;
import io.ringstream.ring.head.HomeNameResolver;
import io.ringstream.ring.head.PendingQueries;
import io.ringstream.ring.head.QuestionIntake;
import io.ringstream.ring.head.RingHead;
import io.ringstream.ring.head.RingTimeline;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingMessages;
import io.ringstream.ring.protocol.RingMessages.LookUpInGeneration;
import io.ringstream.ring.protocol.RingMessages.ReadAttempt;
import io.ringstream.ring.protocol.RingMessages.RingMessage;
import io.ringstream.ring.protocol.RingMessages.RingResult;
import io.ringstream.ring.protocol.RingMessages.WaitingForStage;
import io.ringstream.ring.protocol.TakeoverMessages.DescribeStage;
import io.ringstream.ring.protocol.TakeoverMessages.RefeedStage;
import io.ringstream.ring.protocol.ToStage;
import io.ringstream.ring.stage.HostedStage;
import io.ringstream.ring.stage.StageRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs this node's heads and stages, as the metadata assigns them. */
public final class RingNode {
  private static final long REPORT_EVERY_MILLIS = 50;
  private static final long AWAIT_METADATA_MILLIS = 5;
  private static final int AWAIT_METADATA_TRIES = 600;

  private final RingContext context;
  private final long incarnation;
  private final Duration scrubEvery;
  private final Map<StageId, HostedStage> stages = new LinkedHashMap<>();
  private final Map<RingEpochId, RingHead> heads = new LinkedHashMap<>();
  private final Map<RingEpochId, HeadTakeover> takeovers = new LinkedHashMap<>();
  private volatile Set<RingEpochId> headsHere = Set.of();
  private volatile List<NodeReport.JournalStatus> report = List.of();

  /** The generations that may have files here; null until the folder has been looked at. */
  private volatile @Nullable Set<Long> generationsOnDisk;

  private long arrangedVersion;

  private record StageId(RingEpochId ringEpoch, int stage) {}

  public RingNode(
      NodeConfig config,
      long incarnation,
      Rpc peers,
      EventLoops loops,
      MetadataCache metadataCache,
      ControllerClient controller,
      DirectoryServer directory,
      DiskLedger ledger,
      Counters counters) {
    new RingTimeline(counters).declareMetrics(peers.self());
    var endpoint = new LoopRpc(peers, loops.ring());
    var folders = new ForestFolders(config.data());
    this.context =
        new RingContext(
            endpoint, loops.maintenance(), metadataCache, controller, counters, folders, ledger);
    this.incarnation = incarnation;
    this.scrubEvery = config.scrubEvery();
    DurableFiles.createDirectories(folders.stages());
    serveAtStage(
        RingMessage.class,
        (runner, ringMessage) -> {
          runner.receive(ringMessage);
          return Done.DONE;
        });
    serveAtStage(
        RefeedStage.class,
        (runner, page) -> {
          runner.refeed(page);
          return Done.DONE;
        });
    serveAtStage(DescribeStage.class, (runner, _) -> runner.describe());
    peers.serve(RingResult.class, this::takeResult);
    endpoint.answer(WaitingForStage.class, _ -> Done.DONE);
    QuestionIntake.serve(
        endpoint,
        forest ->
            head(
                forest == RingMessages.MAIN_FOREST
                    ? metadataCache.metadata().forests().serving().id()
                    : forest));
    endpoint.serve(
        LookUpInGeneration.class, ask -> head(ask.generation()).askServingOrNot(ask.lookup()));
    endpoint.answer(ReadAttempt.class, ask -> head(ask.ringEpoch()).attempt());
    endpoint.serveReadOnly(FoldChanges.class, this::foldChanges);
    HomeNameResolver.serve(context);
    new StageReadService(
        peers,
        loops,
        directory,
        stage -> runner(stage.ringEpoch(), stage.index()).orElseThrow(RingNode::notHere));
    metadataCache.watch(context.loop(), this::arrange);
    context
        .loop()
        .every(
            REPORT_EVERY_MILLIS,
            () -> report = stages.values().stream().map(HostedStage::report).toList());
  }

  /** Any thread may call. */
  public List<NodeReport.JournalStatus> nodeReport() {
    return report;
  }

  /**
   * Whether the journals of all generations before that metadata's are gone. Any thread may call.
   */
  public boolean hasOnlyGenerationsOf(ClusterMetadata metadata) {
    Set<Long> onDisk = generationsOnDisk;
    return onDisk != null
        && onDisk.stream().allMatch(id -> metadata.forests().generation(id).isPresent());
  }

  static RpcException notHere() {
    return RpcException.declined("that stage is not here");
  }

  private void arrange(ClusterMetadata metadata) {
    var kept = new LinkedHashMap<StageId, HostedStage>();
    var files = new HashSet<Path>();
    var openings = new ArrayList<Runnable>();
    for (ForestGeneration generation : metadata.forests().generations()) {
      for (int stage : generation.ring().stageNumbers().toArray()) {
        if (hosts(generation.ring().assignment(stage))) {
          var id = new StageId(generation.ringEpochId(), stage);
          HostedStage known = stages.get(id);
          if (known != null && known.assignment().equals(generation.ring().assignment(stage))) {
            kept.put(id, requireNonNull(stages.remove(id)));
          } else {
            openings.add(
                () -> stages.put(id, new HostedStage(context, generation, stage, scrubEvery)));
          }
          files.add(context.folders().journal(generation.id(), stage));
          files.add(context.folders().export(generation, stage));
        }
      }
    }
    stages.values().forEach(HostedStage::close);
    stages.clear();
    stages.putAll(kept);
    deleteOtherFiles(files, metadata);
    arrangedVersion = metadata.version();
    // New stages come last, when the memory of the closed ones is free.
    openings.forEach(Runnable::run);
    stages.forEach(
        (id, stage) ->
            stage
                .runner()
                .update(
                    metadata.forests().generation(id.ringEpoch()).orElseThrow().ring(),
                    metadata.version()));
    arrangeHeads(metadata);
  }

  /**
   * A journal is deleted at once, because its name may be needed again. Exports, which are large,
   * and the sync are left to the maintenance loop, so that no ring message waits for the disk.
   */
  private void deleteOtherFiles(Set<Path> wanted, ClusterMetadata metadata) {
    Path folder = context.folders().stages();
    List<Path> others =
        ForestFolders.list(folder).stream().filter(path -> !wanted.contains(path)).toList();
    others.stream().filter(Files::isRegularFile).forEach(ForestFolders::delete);
    Set<Long> generations =
        metadata.forests().generations().stream()
            .map(ForestGeneration::id)
            .collect(Collectors.toSet());
    if (!others.isEmpty() || !generations.equals(generationsOnDisk)) {
      context
          .maintenance()
          .execute(
              () -> {
                others.stream().filter(Files::isDirectory).forEach(DurableFiles::deleteTree);
                DurableFiles.syncDirectory(folder);
                generationsOnDisk = generations;
              });
    }
  }

  private void arrangeHeads(ClusterMetadata metadata) {
    for (RingEpochId ringEpoch : List.copyOf(heads.keySet())) {
      StageAssignment own = requireNonNull(heads.get(ringEpoch)).assignment();
      if (metadata
          .forests()
          .generation(ringEpoch)
          .filter(it -> it.ring().head().equals(own))
          .isEmpty()) {
        requireNonNull(heads.remove(ringEpoch)).close();
      }
    }
    for (RingEpochId ringEpoch : List.copyOf(takeovers.keySet())) {
      long term = requireNonNull(takeovers.get(ringEpoch)).term();
      if (metadata
          .forests()
          .generation(ringEpoch)
          .filter(it -> it.ring().term() == term)
          .isEmpty()) {
        requireNonNull(takeovers.remove(ringEpoch)).close();
      }
    }
    for (ForestGeneration generation : metadata.forests().generations()) {
      RingEpochId ringEpoch = generation.ringEpochId();
      if (!hosts(generation.ring().head())) {
        continue;
      }
      if (heads.containsKey(ringEpoch) || generation.ring().head().term() == 0) {
        heads
            .computeIfAbsent(ringEpoch, _ -> new RingHead(context, metadata, generation, null))
            .update(metadata, generation);
      } else {
        takeovers.computeIfAbsent(ringEpoch, _ -> takeOver(metadata, generation));
      }
    }
    headsHere = Set.copyOf(heads.keySet());
  }

  /** The head begins under the metadata in which it asked, and then takes the newest. */
  private HeadTakeover takeOver(ClusterMetadata metadata, ForestGeneration generation) {
    return new HeadTakeover(
        context,
        generation,
        metadata.version(),
        standing -> {
          takeovers.remove(generation.ringEpochId());
          heads.put(
              generation.ringEpochId(), new RingHead(context, metadata, generation, standing));
          arrange(context.metadataCache().metadata());
        });
  }

  /**
   * Whether this incarnation is the host. A stage that was assigned to an earlier one is lost, and
   * must not be started empty.
   */
  private boolean hosts(StageAssignment assignment) {
    return assignment.host() == context.endpoint().self()
        && assignment.incarnation() == incarnation;
  }

  private <R, Q extends ToStage & RpcRequest<R>> void serveAtStage(
      Class<Q> type, BiFunction<StageRunner, Q, R> handler) {
    context
        .endpoint()
        .serve(
            type,
            request -> inItsTerm(request, AWAIT_METADATA_TRIES, it -> handler.apply(it, request)));
  }

  /** A request can overtake the metadata that opens its stage or begins its term. */
  private <R> CompletableFuture<R> inItsTerm(
      ToStage request, int tries, Function<StageRunner, R> handler) {
    Optional<StageRunner> runner =
        runner(request.ringEpoch(), request.nextStage()).filter(it -> it.term() == request.term());
    if (runner.isEmpty() && arrangedVersion < request.metadataVersion() && tries > 0) {
      return context
          .loop()
          .pause(AWAIT_METADATA_MILLIS)
          .thenCompose(_ -> inItsTerm(request, tries - 1, handler));
    }
    return completedFuture(handler.apply(runner.orElseThrow(RingNode::notHere)));
  }

  /** No ring message waits for the folding. */
  private CompletableFuture<FoldedChanges> foldChanges(FoldChanges ask) {
    StageRunner runner =
        runner(ask.ringEpoch(), ask.stage())
            .filter(it -> it.term() == ask.term() && !it.awaitsLinksBefore(ask.to()))
            .orElseThrow(RingNode::notHere);
    Optional<GroupEvents> events =
        runner.stage().orElseThrow(RingNode::notHere).changesBetween(ask.from(), ask.to());
    return context.maintenance().submitReadOnly(() -> completedFuture(fold(runner, events, ask)));
  }

  private FoldedChanges fold(StageRunner runner, Optional<GroupEvents> events, FoldChanges ask) {
    try {
      return events
          .map(it -> it.fold(ask.earlier(), ask.maxRows()))
          .map(it -> new FoldedChanges(it.groups(), it.omitted()))
          .orElse(new FoldedChanges(null, 0));
    } catch (ForestContradiction found) {
      String what = requireNonNull(found.getMessage());
      context.loop().execute(() -> runner.contradicted(what));
      throw RpcException.declined("the forest contradicts itself: " + what);
    }
  }

  /** A head that is here acknowledges at once, or its full loop would look like a narrow line. */
  private CompletableFuture<Done> takeResult(RingResult result) {
    boolean isHere = headsHere.contains(result.ringEpoch());
    CompletableFuture<Done> taken =
        context
            .loop()
            .submit(
                () -> {
                  RingHead head = head(result.ringEpoch());
                  context.loop().execute(() -> head.returned(result));
                  return completedFuture(Done.DONE);
                });
    return isHere ? completedFuture(Done.DONE) : taken;
  }

  private RingHead head(long generation) {
    return head(
        context
            .metadataCache()
            .metadata()
            .forests()
            .generation(generation)
            .orElseThrow(RingNode::notHere)
            .ringEpochId());
  }

  private RingHead head(RingEpochId ringEpoch) {
    return Optional.ofNullable(heads.get(ringEpoch)).orElseThrow(PendingQueries::notServing);
  }

  private Optional<StageRunner> runner(RingEpochId ringEpoch, int stage) {
    return Optional.ofNullable(stages.get(new StageId(ringEpoch, stage))).map(HostedStage::runner);
  }
}
