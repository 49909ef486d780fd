package io.ringstream.build;

import io.ringstream.controller.protocol.BuildMessages.BlockSource;
import io.ringstream.controller.protocol.BuildMessages.SentBlocks;
import io.ringstream.controller.protocol.BuildMessages.StoredOutput;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.controller.protocol.BuildMessages.TaskResult;
import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.bulk.BuildSpec;
import io.ringstream.forest.bulk.BuildStep;
import io.ringstream.forest.bulk.Channel;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestBase;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outputs of the tasks that this node has finished. They outlast a restart, but nothing is
 * synced, because any of them can be made again.
 *
 * <pre>
 * build/G/S-T-I/           task T of step S of generation G, over the inputs with digest I
 *   manifest               its result, which is written last
 *   CHANNEL.shuffle        what it sent on one channel
 *   0-1.KIND               the files of the base, until they are handed over
 * </pre>
 */
final class OutputStore {
  private static final Logger LOG = LoggerFactory.getLogger(OutputStore.class);
  private static final int MAGIC = 0x5253424d; // RSBM
  private static final String MANIFEST = "manifest";

  private final Path root;
  private final Map<TaskId, Manifest> manifests = new LinkedHashMap<>();

  /** The generations that may have files here; null until the folder has been looked at. */
  private volatile @Nullable Set<Long> generations;

  private record Manifest(
      TaskResult result, long memoryBytes, @Since(FeatureLevels.THIRD) boolean hasTable) {}

  OutputStore(Path root) {
    this.root = root;
    DurableFiles.createDirectories(root);
  }

  static Path shuffleFile(Path folder, Channel channel) {
    return folder.resolve(channel.name().toLowerCase(Locale.ROOT) + ".shuffle");
  }

  static ForestFileId baseFile(TaskId id, ForestFileId.Kind kind) {
    return ForestFileId.ofStage(id.generation(), id.task(), kind, ForestBase.STAGE);
  }

  /** Any thread may call. */
  boolean hasOnlyGenerationsOf(ClusterMetadata metadata) {
    Set<Long> onDisk = generations;
    return onDisk != null
        && onDisk.stream()
            .allMatch(
                id ->
                    metadata
                        .forests()
                        .generation(id)
                        .or(() -> metadata.forests().build(id))
                        .isPresent());
  }

  /** Durably deletes the files of all other generations, and loads what a restart has left. */
  void retain(Set<Long> wanted) {
    if (wanted.equals(generations)) {
      return;
    }
    manifests.keySet().removeIf(id -> !wanted.contains(id.generation()));
    ForestFolders.retain(
        root,
        wanted.stream().map(this::folderOf).collect(Collectors.toSet()),
        DurableFiles::deleteTree);
    if (generations == null) {
      ForestFolders.list(root).forEach(build -> ForestFolders.list(build).forEach(this::load));
    }
    generations = wanted;
  }

  List<StoredOutput> list(long generation) {
    return ofGeneration(generation).map(this::describe).toList();
  }

  /** The least memory with which a task of that generation has run here, or else {@code limit}. */
  long memoryBytes(long generation, long limit) {
    return ofGeneration(generation).mapToLong(Manifest::memoryBytes).reduce(limit, Math::min);
  }

  Optional<StoredOutput> find(TaskId id) {
    return Optional.ofNullable(manifests.get(id)).map(this::describe);
  }

  /** An empty folder for a new attempt, in place of any earlier one's. */
  Path begin(TaskId id) {
    discard(id);
    ForestFolders.create(folder(id));
    return folder(id);
  }

  void add(TaskResult result, BuildSpec spec) {
    var manifest = new Manifest(result, spec.memoryBytes(), spec.table() != null);
    ChecksummedFile.writeUnsynced(
        folder(result.id()).resolve(MANIFEST), MAGIC, CborCodec.encode(manifest));
    manifests.put(result.id(), manifest);
  }

  void discard(TaskId id) {
    manifests.remove(id);
    DurableFiles.deleteTree(folder(id));
  }

  /** All that the generation's tasks have sent from here, deleted or not. */
  long sentBytes(long generation) {
    return ofGeneration(generation).mapToLong(manifest -> manifest.result().sentBytes()).sum();
  }

  /** Deletes the blocks that only a recovery would read, now that the build is at that step. */
  void deleteConsumed(long generation, BuildSpec spec, BuildStep step) {
    List<BuildStep.Input> inputs = step.inputs(spec);
    deleteBlocks(
        generation,
        sent ->
            sent.step() < step.number() && !inputs.contains(sent) && !step.isReadLater(spec, sent));
  }

  void deleteBlocks(long generation, Predicate<BuildStep.Input> isUnwanted) {
    for (Manifest manifest : ofGeneration(generation).toList()) {
      TaskId id = manifest.result().id();
      for (SentBlocks blocks : manifest.result().sent()) {
        if (isUnwanted.test(new BuildStep.Input(id.step(), blocks.channel()))) {
          ForestFolders.delete(shuffleFile(folder(id), blocks.channel()));
        }
      }
    }
  }

  /** An output that turns out to be damaged is no longer listed. */
  ReadBlocks.Blocks read(ReadBlocks request) {
    BlockSource source = request.source();
    Manifest manifest = manifests.get(source.sender());
    if (manifest != null && manifest.result().digest() == source.digest()) {
      Path path = shuffleFile(folder(source.sender()), source.channel());
      try {
        return ShuffleFile.read(
            path, manifest.result().sentOn(source.channel()).orElseThrow(), request);
      } catch (NoSuchFileException _) {
        throw RpcException.declined("those blocks have been deleted");
      } catch (IOException damage) {
        LOG.warn("{} cannot be read ({}), so its task runs again", path, damage.getMessage());
        manifests.remove(source.sender(), manifest);
      }
    }
    throw RpcException.declined("this node lacks that output");
  }

  Path folder(TaskId id) {
    return folderOf(id.generation())
        .resolve(id.step() + "-" + id.task() + "-" + Long.toHexString(id.inputs()));
  }

  private Path folderOf(long generation) {
    return root.resolve(Long.toString(generation));
  }

  private Stream<Manifest> ofGeneration(long generation) {
    return manifests.values().stream()
        .filter(manifest -> manifest.result().id().generation() == generation);
  }

  private StoredOutput describe(Manifest manifest) {
    TaskResult result = manifest.result();
    Path folder = folder(result.id());
    return new StoredOutput(
        result,
        result.sent().stream()
            .map(SentBlocks::channel)
            .filter(channel -> Files.exists(shuffleFile(folder, channel)))
            .toList(),
        ForestFileId.baseKinds(manifest.hasTable()).stream()
            .allMatch(kind -> Files.exists(folder.resolve(baseFile(result.id(), kind).name()))));
  }

  /** Another release may have left a manifest that this one cannot decode. */
  private void load(Path folder) {
    try {
      byte[] bytes = ChecksummedFile.readIntact(folder.resolve(MANIFEST), MAGIC);
      Manifest manifest = CborCodec.decode(bytes, Manifest.class);
      manifests.put(manifest.result().id(), manifest);
    } catch (CorruptFileException | UncheckedIOException | IllegalArgumentException _) {
      DurableFiles.deleteTree(folder);
    }
  }
}
