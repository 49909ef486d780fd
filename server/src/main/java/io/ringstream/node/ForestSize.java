package io.ringstream.node;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.disk.FolderSize;
import java.io.File;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The bytes that the main forest takes on this node. Views are measured apart.
 *
 * @param lasting the largest generation, without the files that a merge holds only for a while
 * @param all every file of every generation, and of the build of a base
 */
record ForestSize(int generations, long lasting, long all) {
  /** Files come and go meanwhile, which {@link File} tolerates. */
  static ForestSize of(File forest) {
    List<File> generations = mainGenerationsIn(forest);
    long largest = 0;
    long all = 0;
    for (File generation : generations) {
      long lasting = 0;
      for (File partition : children(generation)) {
        var finished = new HashMap<ForestFileId, Long>();
        for (File file : children(partition)) {
          long bytes = file.length();
          all += bytes;
          ForestFileId.parse(0, 0, file.getName()).ifPresent(id -> finished.put(id, bytes));
        }
        lasting += withoutMergedRuns(finished);
      }
      largest = Math.max(largest, lasting);
    }
    return new ForestSize(generations.size(), largest, all);
  }

  /** The subfolders of a folder that has one for each generation, except those of views. */
  static List<File> mainGenerationsIn(File folder) {
    return children(folder).stream().filter(child -> !isOfView(child)).toList();
  }

  /** The forests, stages and builds of all views. */
  static long ofViews(ForestFolders folders) {
    return Stream.of(folders.forest(), folders.stages(), folders.build())
        .flatMap(folder -> children(folder.toFile()).stream())
        .filter(ForestSize::isOfView)
        .mapToLong(child -> FolderSize.upTo(child, Long.MAX_VALUE))
        .sum();
  }

  private static boolean isOfView(File child) {
    String generation = child.getName().split("-", 2)[0];
    return ForestGeneration.isOfView(requireNonNullElse(Longs.tryParse(generation), 0L));
  }

  ForestSize withBuild(long bytes) {
    return new ForestSize(generations, lasting, all + bytes);
  }

  /**
   * Twice the largest generation, less what jobs and merges have written. A merge holds its input
   * and its output at once, and all partitions merge after the same stage.
   */
  long reserve() {
    return Math.max(0, 2 * lasting - (all - lasting));
  }

  /** A merge deletes its inputs only after its output has been synced and renamed. */
  private static long withoutMergedRuns(Map<ForestFileId, Long> files) {
    List<ForestFileId> merged =
        files.keySet().stream().filter(id -> id.to() > id.from() + 1).toList();
    return files.entrySet().stream()
        .filter(
            file ->
                merged.stream()
                    .noneMatch(run -> run.contains(file.getKey()) && !run.equals(file.getKey())))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private static List<File> children(File folder) {
    return List.of(requireNonNullElse(folder.listFiles(), new File[0]));
  }
}
