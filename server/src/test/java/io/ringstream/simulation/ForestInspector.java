package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;

import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.simulation.EventCounts.Event;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the disks to find out whether a file of a retired stage is sound on none of them. It draws
 * no random number and changes no file, so a seed runs the same with it as without it.
 */
final class ForestInspector {
  /** The controller takes this long to regard a forest as lost, so no shorter loss matters. */
  private static final long INTERVAL_MICROS = 5 * SECOND;

  private final World world;
  private final List<Disk> disks;
  private final Set<Long> generationsWithLoss = new HashSet<>();

  ForestInspector(World world, Fleet fleet) {
    this.world = world;
    this.disks = fleet.hosts().stream().map(Host::disk).toList();
  }

  void start() {
    world.after(
        INTERVAL_MICROS,
        () -> {
          // A wiped or old disk alone must not lose a file, so it excuses nothing.
          if (world.histogram().hasAnyOf(List.of(Event.DAMAGED_FOREST_FILE))) {
            newestMetadata()
                .ifPresent(metadata -> metadata.forests().generations().forEach(this::inspect));
          }
          start();
        });
  }

  /** A node stores the metadata before it deletes any file that the metadata no longer needs. */
  private Optional<ClusterMetadata> newestMetadata() {
    return disks.stream()
        .flatMap(disk -> disk.metadata().stream())
        .max(Comparator.comparingLong(ClusterMetadata::version));
  }

  private void inspect(ForestGeneration generation) {
    if (!generationsWithLoss.contains(generation.id())) {
      retiredFiles(generation)
          .filter(file -> disks.stream().noneMatch(disk -> hasSoundCopy(disk, file)))
          .findFirst()
          .ifPresent(
              file -> {
                generationsWithLoss.add(generation.id());
                world.happened(Event.RETIRED_FILE_LOST, file.path());
              });
    }
  }

  private static Stream<ForestFileId> retiredFiles(ForestGeneration generation) {
    DirectoryAssignment directory = generation.directory();
    long id = generation.id();
    return IntStream.range(0, directory.retired())
        .boxed()
        .flatMap(
            stage ->
                IntStream.range(0, directory.partitions().size())
                    .boxed()
                    .flatMap(partition -> directory.layout().files(id, partition, stage).stream()));
  }

  /** A merged run counts as a copy of each run that it contains. */
  private static boolean hasSoundCopy(Disk disk, ForestFileId wanted) {
    Path folder = new ForestFolders(disk.data()).forest().resolve(wanted.path()).getParent();
    return Files.isDirectory(folder)
        && ForestFolders.list(folder).stream()
            .map(path -> path.getFileName().toString())
            .flatMap(
                name -> ForestFileId.parse(wanted.generation(), wanted.partition(), name).stream())
            .anyMatch(file -> file.contains(wanted) && isSound(folder.resolve(file.name()), file));
  }

  static boolean isSound(Path path, ForestFileId id) {
    try (var file = new PagedFile(path, id)) {
      file.verify();
      return true;
    } catch (CorruptPageException _) {
      return false;
    }
  }
}
