package io.ringstream.directory;

import io.ringstream.forest.file.ForestFileId;
import io.ringstream.metadata.ForestGeneration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The folders of the forest in a node's data folder.
 *
 * <pre>
 * forest/G/P/F-T.KIND             the replica of partition P of generation G: stages F to before T
 * forest/G/P/epoch-L.F-T.KIND     its provisional files, which ring epoch L wrote
 * stages/G-S.journal              the journal of stage S, while the stage is in the ring
 * stages/G-L-S-T.export/          the files of stage S in ring epoch L, whose host began in term T
 * build/G/                        the outputs of the tasks that build the base of generation G
 * </pre>
 */
public record ForestFolders(Path data) {
  public Path forest() {
    return data.resolve("forest");
  }

  public Path generation(long generation) {
    return forest().resolve(Long.toString(generation));
  }

  public Path build() {
    return data.resolve("build");
  }

  public Path stages() {
    return data.resolve("stages");
  }

  public Path journal(long generation, int stage) {
    return stages().resolve(generation + "-" + stage + ".journal");
  }

  /** The stage must be in the generation's ring. */
  public Path export(ForestGeneration generation, int stage) {
    long term = generation.ring().assignment(stage).term();
    return stages()
        .resolve(
            generation.id() + "-" + generation.ringEpoch() + "-" + stage + "-" + term + ".export");
  }

  /** The id of a finished file in a partition's folder, whether or not it is provisional. */
  public static Optional<ForestFileId> idOf(long generation, int partition, Path file) {
    String name = file.getFileName().toString();
    return ForestFileId.parse(generation, partition, name)
        .or(
            () ->
                ProvisionalFiles.parse(generation, partition, name)
                    .map(ProvisionalFiles.Key::file));
  }

  /** Gives {@code deleter} everything in the folder except {@code wanted}. */
  public static void retain(Path folder, Set<Path> wanted, Consumer<Path> deleter) {
    list(folder).stream().filter(path -> !wanted.contains(path)).forEach(deleter);
  }

  public static List<Path> list(Path folder) {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.sorted().toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Makes a folder that need not survive a power loss. */
  public static void create(Path folder) {
    try {
      Files.createDirectories(folder);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Renames a file within the data folder. */
  static void move(Path from, Path to) {
    try {
      Files.move(from, to, StandardCopyOption.ATOMIC_MOVE, StandardCopyOption.REPLACE_EXISTING);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static long size(Path file) {
    try {
      return Files.size(file);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
