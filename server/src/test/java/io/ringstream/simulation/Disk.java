package io.ringstream.simulation;

import com.google.common.collect.Maps;
import io.ringstream.api.Link;
import io.ringstream.controller.client.Witness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.FoundingPermit;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.shard.index.IndexRunFile;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.SegmentInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A node's folder, in memory, with its part of each log; and all that can befall them. */
final class Disk {
  private final World world;
  private final Path home;
  private final Path data;
  private Map<Integer, LogDisk> logs = new TreeMap<>();
  private Map<Integer, LogDisk> backedUpLogs = Map.of();

  Disk(World world, Path home) {
    this.world = world;
    this.home = home;
    this.data = home.resolve("data");
    new FoundingPermit(data).grant(Instant.EPOCH);
    DurableFiles.createDirectories(home.resolve("backup"));
  }

  Path data() {
    return data;
  }

  /** A log lasts as long as its folder, which the node may delete. */
  LogDisk log(int group, Path folder) {
    if (!Files.exists(folder)) {
      DurableFiles.createDirectories(folder);
      logs.put(group, new LogDisk());
    }
    return logs.get(group);
  }

  void wipe() {
    DurableFiles.deleteTree(data);
    DurableFiles.createDirectories(data);
  }

  void backUp() {
    copy(data, home.resolve("backup"));
    backedUpLogs = copyOf(logs);
  }

  void rollBack() {
    copy(home.resolve("backup"), data);
    logs = copyOf(backedUpLogs);
  }

  /** The shards stay as they are, because no shard outlives the loss of two replicas. */
  void rollBackController() {
    for (String name : List.of("plan", Witness.FILE)) {
      Path older = home.resolve("backup").resolve(name);
      DurableFiles.deleteTree(data.resolve(name));
      if (Files.exists(older)) {
        write(data.resolve(name), read(older));
      }
    }
    int group = ClusterMetadata.CONTROLLER_GROUP;
    logs.put(group, backedUpLogs.get(group).backUp());
  }

  LogEntryId lastOfController() {
    return logs.get(ClusterMetadata.CONTROLLER_GROUP).last();
  }

  /** The entry of the controller's log that the node would still know of after a power cut. */
  LogEntryId witnessed() {
    try {
      return Witness.read(data.resolve(Witness.FILE)).entry();
    } catch (CorruptFileException | UncheckedIOException _) {
      return LogEntryId.NONE;
    }
  }

  /**
   * Journals and a build's files lose their tails, which is worse than losing only what was not
   * synced.
   */
  void losePower() {
    for (Path file : files(path -> isJournal(path) || (isOfBuild(path) && world.chance(0.3)))) {
      byte[] bytes = read(file);
      write(file, Arrays.copyOf(bytes, Math.max(0, bytes.length - (int) world.around(100))));
    }
  }

  static boolean isJournal(Path file) {
    return file.toString().endsWith(".journal");
  }

  static boolean isOfBuild(Path file) {
    return file.toString().contains("/build/");
  }

  static boolean isForestFile(Path file) {
    return file.toString().matches(".*/(forest|stages)/.*\\.(run|stage|names|tree|groups)");
  }

  /** The metadata that the node has stored, unless it is missing or damaged. */
  Optional<ClusterMetadata> metadata() {
    Path file = data.resolve("plan");
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      byte[] bytes = ChecksummedFile.read(file, MetadataCache.MAGIC);
      return Optional.of(CborCodec.decodeStored(bytes, ClusterMetadata.class));
    } catch (CorruptFileException _) {
      return Optional.empty();
    }
  }

  /** The generations that have files here. */
  Set<Long> generations() {
    return files(file -> isJournal(file) || isForestFile(file) || isOfBuild(file)).stream()
        .map(file -> data.relativize(file).getName(1).toString())
        .map(name -> Long.parseLong(name.split("-")[0]))
        .collect(Collectors.toSet());
  }

  /**
   * The open segment is left alone: the node stops on finding it damaged, as it should. The index
   * and the directory are damaged separately, so that their many files take no damage from the
   * others.
   */
  static boolean isClosed(Path file) {
    return !isForestFile(file)
        && !isOfBuild(file)
        && !file.getFileName().toString().startsWith("open")
        && !IndexRunFile.isRun(file);
  }

  /** Whether a segment or a run of the index is half written. */
  boolean hasUnfinishedShardFile() {
    return !files(file -> file.toString().matches(".*/(links|index)/[^/]*\\.tmp")).isEmpty();
  }

  /** Flips a bit of one file, or cuts it short. Null if there is no such file. */
  Path damage(Predicate<Path> kind) {
    List<Path> files = files(kind.and(file -> read(file).length > 0));
    if (files.isEmpty()) {
      return null;
    }
    Path file = world.oneOf(files);
    byte[] bytes = read(file);
    int at = world.between(0, bytes.length - 1);
    bytes[at] ^= (byte) (1 << world.between(0, 7));
    write(file, world.chance(0.7) ? bytes : Arrays.copyOf(bytes, at));
    return file;
  }

  /** Reads them as a node would on starting, so the node must not be used afterwards. */
  List<Link> linksInSegments() {
    var links = new ArrayList<Link>();
    for (Path folder :
        tree(data).stream()
            .filter(path -> path.getFileName().toString().endsWith("links"))
            .toList()) {
      try (LinkStore store = LinkStore.open(folder, Integer.MAX_VALUE)) {
        for (SegmentInfo segment : store.segments().stream().filter(store::scrub).toList()) {
          store.read(segment.span(), Integer.MAX_VALUE).stream()
              .filter(stored -> stored.links() > 0)
              .map(stored -> stored.chunk().unpack())
              .forEach(
                  chunk ->
                      IntStream.range(0, chunk.size()).mapToObj(chunk::link).forEach(links::add));
        }
      }
    }
    return links;
  }

  private List<Path> files(Predicate<Path> kind) {
    return tree(data).stream().filter(Files::isRegularFile).filter(kind).toList();
  }

  static byte[] read(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void write(Path file, byte[] bytes) {
    try {
      Files.write(file, bytes);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void copy(Path from, Path to) {
    DurableFiles.deleteTree(to);
    for (Path path : tree(from)) {
      try {
        Files.copy(path, to.resolve(from.relativize(path)));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private static List<Path> tree(Path root) {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted().toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Map<Integer, LogDisk> copyOf(Map<Integer, LogDisk> logs) {
    return new TreeMap<>(Maps.transformValues(logs, LogDisk::backUp));
  }
}
