package io.ringstream.directory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.config.NodeConfig;
import io.ringstream.control.Vitals;
import io.ringstream.directory.DirectoryMessages.LookUp;
import io.ringstream.directory.DirectoryMessages.LookedUp;
import io.ringstream.directory.DirectoryMessages.Pages;
import io.ringstream.directory.DirectoryMessages.ReadPages;
import io.ringstream.disk.Durably;
import io.ringstream.forest.DamagedPage;
import io.ringstream.forest.ForestFileId;
import io.ringstream.forest.ForestLimits;
import io.ringstream.forest.PagedFile;
import io.ringstream.forest.StageFile;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loops;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Peers;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The partitions of the directory that the plan gives this node, and the requests for them. */
public final class DirectoryServer {
  private static final long REPORT_EVERY_MILLIS = 50;

  private final Endpoint endpoint;
  private final Briefing briefing;
  private final ForestFolders folders;
  private final long filterBytes;
  private final Duration scrubEvery;
  private final Supplier<Vitals.Disk> disk;
  private final Map<Long, GenerationStore> stores = new ConcurrentHashMap<>();
  private final Map<ReplicaId, PartitionReplica> replicas = new LinkedHashMap<>();
  private volatile List<Vitals.Partition> report = List.of();

  /** The generations that may have files here; null until the folder has been looked at. */
  private volatile @Nullable Set<Long> generationsOnDisk;

  private record ReplicaId(long generation, int partition) {}

  public DirectoryServer(
      NodeConfig config,
      Peers peers,
      Loops loops,
      Briefing briefing,
      ForestLimits limits,
      Supplier<Vitals.Disk> disk) {
    this.endpoint = new Endpoint(peers, loops.directory());
    this.briefing = briefing;
    this.folders = new ForestFolders(config.data());
    this.filterBytes = limits.filterCacheBytes();
    this.scrubEvery = config.scrubEvery();
    this.disk = disk;
    Durably.createDirectories(folders.forest());
    peers.serve(
        LookUp.class,
        request ->
            (request.live() ? loops.feed() : loops.scan())
                .submit(() -> completedFuture(lookUp(request))));
    endpoint.answer(ReadPages.class, this::readPages);
    briefing.watch(endpoint.loop(), this::arrange);
    endpoint
        .loop()
        .every(
            REPORT_EVERY_MILLIS,
            () -> report = replicas.values().stream().map(PartitionReplica::report).toList());
  }

  /** Any thread may call. */
  public List<Vitals.Partition> report() {
    return report;
  }

  /** Whether the files of all generations before that plan's are gone. Any thread may call. */
  public boolean hasOnlyGenerationsOf(Plan plan) {
    Set<Long> onDisk = generationsOnDisk;
    return onDisk != null && onDisk.stream().allMatch(id -> plan.generation(id).isPresent());
  }

  /** Opens a retired stage for one request. Any thread may call. */
  public <T> T readStage(long generation, int stage, Function<StageFile, T> request) {
    GenerationStore store = store(generation);
    int partition = store.partitioning().ofStage(stage);
    var id = ForestFileId.ofStage(generation, partition, ForestFileId.Kind.STAGE, stage);
    Path path =
        store
            .get(partition, files -> files.containing(id).map(files::path))
            .orElseThrow(() -> PeerFailure.declined("this replica lacks stage " + stage));
    try (var file = new StageFile(path, id)) {
      return request.apply(file);
    } catch (DamagedPage damage) {
      throw store.discard(damage);
    }
  }

  private LookedUp lookUp(LookUp request) {
    long[] labels = new long[request.labels().length / Long.BYTES];
    ByteBuffer.wrap(request.labels()).asLongBuffer().get(labels);
    return new LookedUp(store(request.generation()).lookUp(labels, request.range()).encode());
  }

  private Pages readPages(ReadPages request) {
    ForestFileId wanted = request.file();
    if (request.export() != null) {
      Path folder = folders.export(request.export(), wanted.from());
      return readExport(folder.resolve(wanted.exportName()), request);
    }
    GenerationStore store = store(wanted.generation());
    ForestFileId id = store.get(wanted.partition(), files -> files.containing(wanted)).orElse(null);
    if (id == null && isAboutToFetch(store, wanted)) {
      return new Pages(wanted, Pages.NOT_YET, new byte[0]);
    }
    if (id == null) {
      throw PeerFailure.declined("this replica lacks " + wanted.path());
    }
    try {
      return read(store.get(id.partition(), files -> files.path(id)), id, request);
    } catch (DamagedPage damage) {
      throw store.discard(damage);
    }
  }

  private boolean isAboutToFetch(GenerationStore store, ForestFileId file) {
    int stages = store.get(file.partition(), PartitionStore::completeStages);
    return mayGrow(file.generation())
        && briefing
            .plan()
            .generation(file.generation())
            .filter(generation -> stages >= generation.directory().retired())
            .isPresent();
  }

  /** The host sees that a damaged file is gone, and exports the stage again. */
  private static Pages readExport(Path file, ReadPages request) {
    if (!Files.exists(file)) {
      throw PeerFailure.declined("that stage has not been exported here");
    }
    try {
      return read(file, request.file(), request);
    } catch (DamagedPage damage) {
      ForestFolders.delete(file);
      throw PeerFailure.declined(String.valueOf(damage.getMessage()));
    }
  }

  private static Pages read(Path path, ForestFileId id, ReadPages request) {
    try (var file = new PagedFile(path, id)) {
      return new Pages(id, file.pages(), file.readPages(request.firstPage(), request.maxPages()));
    }
  }

  private GenerationStore store(long generation) {
    GenerationStore store = stores.get(generation);
    if (store == null) {
      throw PeerFailure.declined("this node stores nothing of that generation");
    }
    return store;
  }

  private void arrange(Plan plan) {
    var wanted = new LinkedHashMap<ReplicaId, Generation>();
    for (Generation generation : plan.generations()) {
      for (int partition = 0; partition < generation.directory().partitions().size(); partition++) {
        if (generation.directory().replicas(partition).contains(endpoint.self())) {
          wanted.put(new ReplicaId(generation.id(), partition), generation);
        }
      }
    }
    if (generationsOnDisk == null || !wanted.keySet().equals(replicas.keySet())) {
      removeOthers(wanted.keySet());
    }
    wanted.forEach(
        (id, generation) ->
            replicas.computeIfAbsent(id, _ -> open(generation, id.partition())).update(generation));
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
        generations.stream().map(folders::generation).collect(Collectors.toSet()));
    for (long generation : generations) {
      Path folder = folders.generation(generation);
      Durably.createDirectories(folder);
      ForestFolders.retain(
          folder,
          wanted.stream()
              .filter(id -> id.generation() == generation)
              .map(id -> folder.resolve(Integer.toString(id.partition())))
              .collect(Collectors.toSet()));
    }
    generationsOnDisk = generations;
  }

  private PartitionReplica open(Generation generation, int partition) {
    GenerationStore store =
        stores.computeIfAbsent(
            generation.id(),
            id ->
                new GenerationStore(
                    id,
                    generation.directory().partitioning(),
                    folders.generation(id),
                    filterBytes));
    return new PartitionReplica(
        new DirectoryClient(endpoint, briefing, true),
        store,
        generation,
        partition,
        scrubEvery,
        () -> mayGrow(generation.id()));
  }

  /** The last of a disk's room is kept for the generation that a cut builds. */
  private boolean mayGrow(long generation) {
    return generation != briefing.plan().serving().id() || !disk.get().hasOnlyItsReserve();
  }
}
