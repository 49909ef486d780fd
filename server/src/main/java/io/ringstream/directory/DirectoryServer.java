package io.ringstream.directory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.directory.DirectoryMessages.LookUp;
import io.ringstream.directory.DirectoryMessages.LookedUp;
import io.ringstream.directory.DirectoryMessages.Pages;
import io.ringstream.directory.DirectoryMessages.ReadPages;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.RetiredStageFile;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ViewMemory;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Hosts the partitions of the directory that the metadata assigns to this node, and serves the
 * requests for them.
 */
public final class DirectoryServer {
  private static final long REPORT_EVERY_MILLIS = 50;

  /** Lets lookups have the lock between the steps of a sweep. */
  private static final long SWEEP_PAUSE_MILLIS = 1;

  private final LoopRpc endpoint;
  private final DirectoryDisk diskLoops;
  private final MetadataCache metadataCache;
  private final ForestFolders folders;
  private final long filterBytes;
  private final Duration scrubEvery;
  private final Supplier<NodeReport.Disk> disk;
  private final DiskLedger ledger;
  private final Map<Long, LocalPartitions> stores = new ConcurrentHashMap<>();
  private final Map<ReplicaId, PartitionReplica> replicas = new LinkedHashMap<>();
  private volatile List<NodeReport.Partition> report = List.of();

  /** The generations that may have files here; null until the folder has been looked at. */
  private volatile @Nullable Set<Long> generationsOnDisk;

  private long nextRoomCheckMillis = Long.MIN_VALUE;
  private boolean hadRoomForViews;

  private record ReplicaId(long generation, int partition) {}

  public DirectoryServer(
      NodeConfig config,
      Rpc peers,
      EventLoops loops,
      MetadataCache metadataCache,
      ForestMemoryLimits limits,
      Supplier<NodeReport.Disk> disk,
      DiskLedger ledger) {
    this.endpoint = new LoopRpc(peers, loops.directory());
    this.diskLoops = new DirectoryDisk(loops.directory(), loops.bulk());
    this.metadataCache = metadataCache;
    this.folders = new ForestFolders(config.data());
    this.filterBytes = limits.filterCacheBytes();
    this.scrubEvery = config.scrubEvery();
    this.disk = disk;
    this.ledger = ledger;
    DurableFiles.createDirectories(folders.forest());
    peers.serve(
        LookUp.class, request -> queue(request, request.live() ? loops.workers() : loops.scan()));
    endpoint.serve(
        ReadPages.class, new EraFileWait(endpoint, metadataCache, this::readPages)::read);
    metadataCache.watch(endpoint.loop(), this::arrange);
    endpoint
        .loop()
        .every(
            REPORT_EVERY_MILLIS,
            () -> report = replicas.values().stream().map(PartitionReplica::report).toList());
  }

  /** Any thread may call. */
  public List<NodeReport.Partition> report() {
    return report;
  }

  /** Whether the files of all generations before that metadata's are gone. Any thread may call. */
  public boolean hasOnlyGenerationsOf(ClusterMetadata metadata) {
    Set<Long> onDisk = generationsOnDisk;
    return onDisk != null
        && onDisk.stream().allMatch(id -> metadata.forests().generation(id).isPresent());
  }

  /** Opens a retired stage for one request. Any thread may call. */
  public <T> T readStage(long generation, int stage, Function<RetiredStageFile, T> request) {
    int partition = store(generation).partitioning().ofStage(stage);
    var id = ForestFileId.ofStage(generation, partition, ForestFileId.Kind.STAGE, stage);
    return withPath(
        id,
        path -> {
          try (var file = new RetiredStageFile(path, id)) {
            return request.apply(file);
          }
        });
  }

  /**
   * Opens a file of a ready base for one request. It declines if this node lacks the file, or finds
   * it damaged. Any thread may call.
   */
  public <T> T readFile(ForestFileId id, Function<PagedFile, T> request) {
    return withPath(
        id,
        path -> {
          try (var file = new PagedFile(path, id)) {
            return request.apply(file);
          }
        });
  }

  /**
   * Looks names up in the base and in the retired eras before {@code endEra}. It declines unless
   * this node has those, in the partitions of all the names. Any thread may call.
   *
   * @param fingerprints two longs each, in any order
   */
  public NameLookupResults lookUpNames(long generation, long[] fingerprints, int endEra) {
    return currentStore(generation).lookUpNames(fingerprints, endEra);
  }

  /** The same for the labels of sets, in retired stages. */
  public LabelLookupResults lookUpSets(long generation, long[] labels, StageLookupRange stages) {
    return currentStore(generation).lookUp(labels, stages);
  }

  /**
   * Room for a file that a home is about to write. The serving generation is never refused, because
   * the controller admitted its links with room for their forest. It runs on the directory's loop.
   */
  public Optional<DiskLedger.Reservation> tryReserveAsHome(ForestFileId id, long bytes) {
    ClusterMetadata metadata = metadataCache.metadata();
    if (id.generation() == metadata.forests().serving().id()) {
      return Optional.of(ledger.reserve(0));
    }
    return Optional.ofNullable(replicas.get(new ReplicaId(id.generation(), id.partition())))
        .flatMap(replica -> replica.tryReserve(DiskLedger.Priority.FOREST, bytes));
  }

  /**
   * Moves a finished file of a base or an era into this node's replica of its partition, and syncs
   * its bytes. The other replicas copy it once its stage is sealed. It counts only if the stage is
   * then retired in that ring epoch. If this node has no such replica, it declines and leaves the
   * file alone. Any thread may call.
   *
   * @param finished a committed {@link PagedFile} in the data folder, outside {@code forest}
   */
  public CompletableFuture<Done> handOver(long ringEpoch, ForestFileId id, Path finished) {
    return endpoint
        .loop()
        .submit(
            () -> {
              arrange(metadataCache.metadata());
              try {
                DurableFiles.sync(finished);
                var key = new ProvisionalFiles.Key(ringEpoch, id);
                store(id.generation()).take(key, finished);
              } catch (UncheckedIOException failure) {
                throw failure.getCause() instanceof NoSuchFileException
                    ? RpcException.declined("the writer has deleted " + id.path())
                    : failure;
              }
              return completedFuture(Done.DONE);
            });
  }

  private EventLoop loopFor(ForestFileId file) {
    return metadataCache
        .metadata()
        .forests()
        .generation(file.generation())
        .map(generation -> diskLoops.loopFor(generation, file))
        .orElse(diskLoops.bulk());
  }

  /**
   * Loads the filters of a partition with large sequential reads, for a node that is about to get
   * all its lookups. Lookups need not wait for it. Any thread may call.
   */
  public void loadFilters(long generation, int partition) {
    endpoint
        .loop()
        .after(
            SWEEP_PAUSE_MILLIS,
            () -> {
              try {
                if (store(generation).get(partition, PartitionStore::loadSomeFilters)) {
                  loadFilters(generation, partition);
                }
              } catch (RpcException _) {
                // The replica has left, or lost a damaged file. Lookups load what they need.
              }
            });
  }

  /** Deletes a file that another reader has found damaged, if it is here. Any thread may call. */
  public void discard(CorruptPageException damage) {
    LocalPartitions store = stores.get(damage.file().generation());
    if (store != null) {
      var _ = store.discard(damage);
    }
  }

  private <T> T withPath(ForestFileId id, Function<Path, T> request) {
    LocalPartitions store = currentStore(id.generation());
    Path path =
        store
            .get(id.partition(), files -> files.containing(id).map(files::path))
            .orElseThrow(() -> RpcException.declined("this replica lacks " + id.path()));
    try {
      return request.apply(path);
    } catch (CorruptPageException damage) {
      throw store.discard(damage);
    }
  }

  /** The directory's own loop may not have seen this node's newest metadata yet. */
  private LocalPartitions currentStore(long generation) {
    LocalPartitions store = store(generation);
    return metadataCache
        .metadata()
        .forests()
        .generation(generation)
        .map(known -> store.knowing(known.directory().lastRetired()))
        .orElse(store);
  }

  /** A node that is behind drops the lookups that their callers have already sent elsewhere. */
  private CompletableFuture<LookedUp> queue(LookUp request, EventLoop loop) {
    long deadlineMillis = loop.nowMillis() + request.timeoutMillis();
    return loop.submit(
        () -> {
          if (loop.nowMillis() > deadlineMillis) {
            throw RpcException.declined("the lookup waited longer than its caller");
          }
          return completedFuture(lookUp(request));
        });
  }

  private LookedUp lookUp(LookUp request) {
    long[] labels = new long[request.labels().length / Long.BYTES];
    ByteBuffer.wrap(request.labels()).asLongBuffer().get(labels);
    LocalPartitions store = store(request.generation()).knowing(request.retired());
    return new LookedUp(
        request.names()
            ? store.lookUpNames(labels, request.range().to()).encode()
            : store.lookUp(labels, request.range()).encode());
  }

  private CompletableFuture<Pages> readPages(ReadPages request) {
    ForestFileId wanted = request.file();
    if (request.export() != null) {
      var key = new ProvisionalFiles.Key(request.export().ringEpoch(), wanted);
      if (replicas.containsKey(new ReplicaId(wanted.generation(), wanted.partition()))
          && store(wanted.generation())
              .get(wanted.partition(), files -> files.provisional().has(key))) {
        return readProvisional(key, request);
      }
      // A host that has been replaced may have sealed a stage that the ring then went on building.
      Path folder =
          metadataCache
              .metadata()
              .forests()
              .generation(request.export())
              .filter(it -> it.ring().has(wanted.from()) && wanted.from() < it.directory().sealed())
              .map(it -> folders.export(it, wanted.from()))
              .orElseThrow(() -> RpcException.declined("that stage is not sealed here"));
      return readExport(folder.resolve(wanted.exportName()), request);
    }
    LocalPartitions store = store(wanted.generation());
    ForestFileId id = store.get(wanted.partition(), files -> files.containing(wanted)).orElse(null);
    if (id == null && isAboutToFetch(store, wanted)) {
      return completedFuture(new Pages(wanted, Pages.NOT_YET, new byte[0]));
    }
    if (id == null) {
      throw RpcException.declined("this replica lacks " + wanted.path());
    }
    return read(store.path(id), id, request, store::discard);
  }

  private CompletableFuture<Pages> readProvisional(ProvisionalFiles.Key key, ReadPages request) {
    LocalPartitions store = store(key.file().generation());
    Path path = store.get(key.file().partition(), files -> files.provisional().path(key));
    return read(path, key.file(), request, _ -> store.discard(key));
  }

  private boolean isAboutToFetch(LocalPartitions store, ForestFileId file) {
    int stages = store.get(file.partition(), PartitionStore::completeStages);
    PartitionReplica replica = replicas.get(new ReplicaId(file.generation(), file.partition()));
    return replica != null
        && !replica.isPaused()
        && metadataCache
            .metadata()
            .forests()
            .generation(file.generation())
            .filter(generation -> stages >= generation.directory().retired())
            .isPresent();
  }

  /** The host sees that a damaged file is gone, and exports the stage again. */
  private CompletableFuture<Pages> readExport(Path file, ReadPages request) {
    if (!Files.exists(file)) {
      throw RpcException.declined("that stage has not been exported here");
    }
    return read(file, request.file(), request, _ -> ForestFolders.delete(file));
  }

  /** It declines if the file is damaged, once {@code discarder} has run. */
  private CompletableFuture<Pages> read(
      Path path, ForestFileId id, ReadPages request, Consumer<CorruptPageException> discarder) {
    var reply = new CompletableFuture<Pages>();
    diskLoops.run(
        loopFor(id),
        () -> {
          try (var file = new PagedFile(path, id)) {
            return new Pages(
                id, file.pages(), file.readPages(request.firstPage(), request.maxPages()));
          }
        },
        reply::complete,
        damage -> {
          discarder.accept(damage);
          reply.completeExceptionally(RpcException.declined(String.valueOf(damage.getMessage())));
        });
    return reply;
  }

  private LocalPartitions store(long generation) {
    LocalPartitions store = stores.get(generation);
    if (store == null) {
      throw RpcException.declined("this node stores nothing of that generation");
    }
    return store;
  }

  private void arrange(ClusterMetadata metadata) {
    var wanted = new LinkedHashMap<ReplicaId, ForestGeneration>();
    for (ForestGeneration generation : metadata.forests().generations()) {
      for (int partition = 0; partition < generation.directory().partitions().size(); partition++) {
        if (generation.directory().replicas(partition).contains(endpoint.self())) {
          wanted.put(new ReplicaId(generation.id(), partition), generation);
        }
      }
    }
    if (generationsOnDisk == null || !wanted.keySet().equals(replicas.keySet())) {
      removeOthers(wanted.keySet());
    }
    var memory = new ViewMemory(metadata);
    for (ForestGeneration generation : metadata.forests().generations()) {
      LocalPartitions store = stores.get(generation.id());
      if (store != null) {
        store.resizeCaches(memory.filterCacheBytes(generation, filterBytes));
      }
    }
    wanted.forEach(
        (id, generation) ->
            replicas
                .computeIfAbsent(id, _ -> open(generation, id.partition(), memory))
                .update(generation));
  }

  private void removeOthers(Set<ReplicaId> wanted) {
    for (ReplicaId id : List.copyOf(replicas.keySet())) {
      if (!wanted.contains(id)) {
        requireNonNull(replicas.remove(id)).close();
      }
    }
    Set<Long> generations = wanted.stream().map(ReplicaId::generation).collect(Collectors.toSet());
    for (long id : Set.copyOf(stores.keySet())) {
      if (!generations.contains(id)) {
        requireNonNull(stores.remove(id)).close();
      }
    }
    ForestFolders.retain(
        folders.forest(),
        generations.stream().map(folders::generation).collect(Collectors.toSet()),
        diskLoops::deleteTree);
    for (long generation : generations) {
      Path folder = folders.generation(generation);
      DurableFiles.createDirectories(folder);
      ForestFolders.retain(
          folder,
          wanted.stream()
              .filter(id -> id.generation() == generation)
              .map(id -> folder.resolve(Integer.toString(id.partition())))
              .collect(Collectors.toSet()),
          diskLoops::deleteTree);
    }
    generationsOnDisk = generations;
  }

  private PartitionReplica open(ForestGeneration generation, int partition, ViewMemory memory) {
    LocalPartitions store =
        stores.computeIfAbsent(
            generation.id(),
            id ->
                new LocalPartitions(
                    id,
                    generation.directory().layout(),
                    folders.generation(id),
                    memory.filterCacheBytes(generation, filterBytes)));
    return new PartitionReplica(
        new LabelLookupClient(endpoint, metadataCache, true),
        diskLoops,
        store,
        generation,
        partition,
        scrubEvery,
        () -> mayGrow(generation.id()),
        ledger);
  }

  /** Every report asks this for every replica, and the ledger asks the file system. */
  private boolean hasRoomForViews() {
    long nowMillis = endpoint.loop().nowMillis();
    if (nowMillis >= nextRoomCheckMillis) {
      nextRoomCheckMillis = nowMillis + REPORT_EVERY_MILLIS;
      hadRoomForViews = ledger.availableBytes(DiskLedger.Priority.VIEW) > 0;
    }
    return hadRoomForViews;
  }

  /** The last of a disk's room is kept for the generation that a cut builds. */
  private boolean mayGrow(long generation) {
    if (ForestGeneration.isOfView(generation)) {
      return ledger.isOfReservedView(generation) || hasRoomForViews();
    }
    return generation != metadataCache.metadata().forests().serving().id()
        || !disk.get().hasOnlyItsReserve();
  }
}
