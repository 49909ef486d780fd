package io.ringstream.build;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.controller.protocol.BuildMessages.HandOverBase;
import io.ringstream.controller.protocol.BuildMessages.ListOutputs;
import io.ringstream.controller.protocol.BuildMessages.OutputListing;
import io.ringstream.controller.protocol.BuildMessages.RunTask;
import io.ringstream.controller.protocol.BuildMessages.StoredOutput;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.controller.protocol.BuildMessages.TaskStatus;
import io.ringstream.directory.DirectoryServer;
import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.bulk.BuildTask;
import io.ringstream.forest.bulk.ExportTask;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.StoredExport;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.ReplySize;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.predicate.eval.Reach;
import io.ringstream.shard.read.GenerationLinks;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Serves the controller's requests for bulk builds. It runs one task of each at a time. */
public final class BuildWorker {
  /** A request for a task is answered when the task ends, or else with its progress after this. */
  private static final long MIN_HOLD_MILLIS = 200;

  private static final long MAX_HOLD_MILLIS = 2_000;

  /** All nodes together then report 80 times a second, which is 5% of the controller's core. */
  private static final long HOLD_MILLIS_PER_NODE = 12;

  /**
   * Blocks that have been read are kept while the disk has this many times their size to spare.
   * With them, a lost node's tasks are the only ones that run again.
   */
  private static final int SPARE_ROOM_FACTOR = 4;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final long memoryBytes;
  private final GenerationLinks.Reader links;
  private final DirectoryServer directory;
  private final DiskLedger ledger;
  private final ExportOutput.Factory exports;
  private final ForestFolders folders;
  private final OutputStore store;
  private final BuildMemory memory;
  private final SharedScan scan;
  private final Map<Long, TaskAttempt> attempts = new TreeMap<>();
  private final Map<Build, ReplySize> replySizes = new HashMap<>();

  /** A generation's build starts again if a node has less memory for it. */
  private record Build(long generation, long memoryBytes) {}

  public BuildWorker(
      Path data,
      Rpc peers,
      EventLoops loops,
      MetadataCache metadataCache,
      long memoryBytes,
      GenerationLinks.Reader links,
      DirectoryServer directory,
      DiskLedger ledger,
      ExportOutput.Factory exports) {
    this.exports = exports;
    this.endpoint = new LoopRpc(peers, loops.build());
    this.metadataCache = metadataCache;
    this.memoryBytes = memoryBytes;
    this.links = links;
    this.memory = new BuildMemory(memoryBytes);
    this.scan = new SharedScan(loops.build());
    this.directory = directory;
    this.ledger = ledger;
    this.folders = new ForestFolders(data);
    this.store = new OutputStore(folders.build());
    endpoint.answer(ListOutputs.class, this::list);
    endpoint.serve(RunTask.class, this::run);
    endpoint.serve(HandOverBase.class, this::handOver);
    endpoint.answer(ReadBlocks.class, store::read);
    metadataCache.watch(endpoint.loop(), this::arrange);
  }

  /** Whether the files of all builds before that metadata's are gone. Any thread may call. */
  public boolean hasOnlyGenerationsOf(ClusterMetadata metadata) {
    return store.hasOnlyGenerationsOf(metadata);
  }

  private OutputListing list(ListOutputs request) {
    long generation = request.generation();
    requireBuilding(generation);
    request.discard().stream().filter(id -> store.find(id).isPresent()).forEach(store::discard);
    return new OutputListing(
        store.memoryBytes(generation, memory.bytesOf(generation, metadataCache.metadata())),
        store.list(generation),
        running(generation).map(TaskAttempt::id).orElse(null));
  }

  private CompletableFuture<TaskStatus> run(RunTask request) {
    long generation = request.id().generation();
    requireBuilding(generation);
    if (request.spec().memoryBytes() > memoryBytes) {
      throw RpcException.declined("this node has too little memory for that task");
    }
    TaskId current = running(generation).map(TaskAttempt::id).orElse(null);
    if (!request.id().equals(current)) {
      if (wholeOutput(request).isPresent()
          || (current != null && !current.equals(request.replacing()))) {
        return completedFuture(status(request));
      }
      running(generation).ifPresent(TaskAttempt::abandon);
      attempts.put(generation, start(request));
    }
    TaskAttempt attempt = requireNonNull(attempts.get(generation));
    var reply = new CompletableFuture<TaskStatus>();
    attempt.relocate(request.sources());
    long holdMillis = HOLD_MILLIS_PER_NODE * metadataCache.metadata().membership().members().size();
    attempt.await(
        Math.clamp(holdMillis, MIN_HOLD_MILLIS, MAX_HOLD_MILLIS),
        () -> reply.complete(status(request)));
    return reply;
  }

  private TaskAttempt start(RunTask request) {
    TaskId id = request.id();
    if (isShortOfRoom(id.generation())) {
      store.deleteConsumed(id.generation(), request.spec(), request.step());
    }
    var output = new OutputWriter(id, store.begin(id), folders, ledger);
    return new TaskAttempt(
        request,
        endpoint.loop(),
        store,
        output,
        directory::discard,
        onArrival ->
            switch (request.step().kind()) {
              case CONTRACT -> readLinks(request, output, onArrival);
              case EXPORT -> export(request, output, onArrival);
              default ->
                  new BlockTaskDriver(
                      BuildTask.create(request.spec(), request.step(), id.task(), output),
                      new BlockFetcher(endpoint, request, replySize(request), onArrival));
            });
  }

  private TaskDriver export(RunTask request, OutputWriter output, Runnable wake) {
    TaskId id = request.id();
    StoredExport export =
        metadataCache
            .metadata()
            .forests()
            .exportWithBuild(id.generation())
            .orElseThrow(BuildWorker::noSuchBuild);
    return new ExportTaskDriver(
        new ExportTask(request.spec(), id.task(), output),
        new BlockFetcher(endpoint, request, replySize(request), wake),
        span -> links.read(id.generation(), id.task(), span, ExportTaskDriver.SLICE_LINKS),
        exports.open(export, id, () -> endpoint.loop().execute(wake)));
  }

  private ReplySize replySize(RunTask request) {
    return replySizes.computeIfAbsent(
        new Build(request.id().generation(), request.spec().memoryBytes()),
        build ->
            new ReplySize(
                build.memoryBytes(),
                ReplySize.SLOW_MILLIS,
                () -> metadataCache.metadata().isLarge()));
  }

  private TaskDriver readLinks(RunTask request, OutputWriter output, Runnable wake) {
    TaskId id = request.id();
    ClusterMetadata metadata = metadataCache.metadata();
    return new LinkTaskDriver(
        id,
        BuildMemory.ofFirstStep(request.spec(), id.generation(), metadata),
        request.splits(),
        directoryOf(id).fold(),
        requireNonNullElse(request.reach(), Reach.NOTHING),
        metadata.key(),
        links,
        scan.join(id.task(), ForestGeneration.isOfView(id.generation()), wake),
        output);
  }

  private boolean isShortOfRoom(long generation) {
    long sentBytes = store.sentBytes(generation);
    return SPARE_ROOM_FACTOR * sentBytes
        > ledger.availableBytes(OutputWriter.priorityOf(ledger, generation, sentBytes));
  }

  private TaskStatus status(RunTask request) {
    return new TaskStatus(
        running(request.id().generation()).map(TaskAttempt::status).orElse(null),
        wholeOutput(request).orElse(null));
  }

  private Optional<StoredOutput> wholeOutput(RunTask request) {
    return store
        .find(request.id())
        .filter(output -> output.channels().size() == output.result().sent().size())
        .filter(output -> output.hasBaseFiles() || !request.step().writesBase());
  }

  private CompletableFuture<RpcRequest.Done> handOver(HandOverBase request) {
    TaskId id = request.id();
    requireBuilding(id.generation());
    if (store.find(id).filter(output -> output.result().digest() == request.digest()).isEmpty()) {
      throw RpcException.declined("this node lacks that output");
    }
    if (isShortOfRoom(id.generation())) {
      store.deleteBlocks(id.generation(), _ -> true);
    }
    return CompletableFuture.allOf(
            ForestFileId.baseKinds(directoryOf(id).layout().hasTable()).stream()
                .map(kind -> OutputStore.baseFile(id, kind))
                .map(
                    file ->
                        directory.handOver(
                            request.ringEpoch(), file, store.folder(id).resolve(file.name())))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> RpcRequest.Done.DONE);
  }

  private DirectoryAssignment directoryOf(TaskId id) {
    return metadataCache
        .metadata()
        .forests()
        .build(id.generation())
        .orElseThrow(BuildWorker::noSuchBuild)
        .directory();
  }

  private static RpcException noSuchBuild() {
    return RpcException.declined("this node's metadata has no such build");
  }

  private Optional<TaskAttempt> running(long generation) {
    return Optional.ofNullable(attempts.get(generation)).filter(last -> !last.hasEnded());
  }

  private void requireBuilding(long generation) {
    if (!arrange(metadataCache.metadata()).contains(generation)) {
      throw noSuchBuild();
    }
  }

  /**
   * Removes all that belongs to builds that have ended, and returns the generations of the rest.
   */
  private Set<Long> arrange(ClusterMetadata metadata) {
    Set<Long> building =
        metadata.forests().builds().stream().map(ForestGeneration::id).collect(Collectors.toSet());
    for (TaskAttempt attempt : attempts.values()) {
      if (!attempt.hasEnded() && !building.contains(attempt.id().generation())) {
        attempt.abandon();
      }
    }
    attempts.values().removeIf(TaskAttempt::hasEnded);
    replySizes.keySet().removeIf(build -> !building.contains(build.generation()));
    store.retain(building);
    memory.retain(building);
    return building;
  }
}
