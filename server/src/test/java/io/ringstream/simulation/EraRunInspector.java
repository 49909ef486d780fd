package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.simulation.EventCounts.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A home and its standby each write an era's names from their own memory. This reads the disks, and
 * demands that both runs have the same bytes. It draws no random number and changes no file.
 */
final class EraRunInspector {
  /** An era's files have their ring epoch in their names for about this long. */
  private static final long INTERVAL_MICROS = 200 * MILLI;

  private final World world;
  private final Fleet fleet;
  private final Map<Path, HashCode> digests = new HashMap<>();
  private final Set<Path> seen = new HashSet<>();

  EraRunInspector(World world, Fleet fleet) {
    this.world = world;
    this.fleet = fleet;
  }

  void start() {
    world.after(
        INTERVAL_MICROS,
        () -> {
          for (Host host : fleet.hosts()) {
            Path forest = new ForestFolders(host.disk().data()).forest();
            within(forest).stream()
                .flatMap(generation -> within(generation).stream())
                .flatMap(partition -> within(partition).stream())
                .filter(file -> file.getFileName().toString().startsWith("epoch-"))
                .filter(seen::add)
                .forEach(file -> inspect(file, forest.relativize(file)));
          }
          start();
        });
  }

  private void inspect(Path file, Path key) {
    String name = file.getFileName().toString();
    ForestFileId.parse(
            Long.parseLong(key.getName(0).toString()),
            Integer.parseInt(key.getName(1).toString()),
            name.substring(name.indexOf('.') + 1))
        // A base is stage 0, and a task that is repeated may write it otherwise.
        .filter(id -> id.kind() == ForestFileId.Kind.NAMES && id.from() > 0)
        .filter(id -> ForestInspector.isSound(file, id))
        .ifPresent(_ -> compare(file, key));
  }

  private void compare(Path file, Path key) {
    try {
      HashCode digest = MoreFiles.asByteSource(file).hash(Hashing.murmur3_128());
      HashCode other = digests.putIfAbsent(key, digest);
      if (other != null && !other.equals(digest)) {
        world.violated("two nodes have written different names for one era: " + file, null);
      } else if (other != null) {
        world.histogram().count(Event.ERA_RUNS_COMPARED);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static List<Path> within(Path folder) {
    return Files.isDirectory(folder) ? ForestFolders.list(folder) : List.of();
  }
}
