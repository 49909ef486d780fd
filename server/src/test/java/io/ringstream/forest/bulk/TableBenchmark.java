package io.ringstream.forest.bulk;

import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.forest.pairs.TableSource;
import io.ringstream.platform.disk.DurableFiles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;

/**
 * Times each step of a build that makes a base from a {@link DeskTable}. Its arguments are a folder
 * and a divisor, for the desk's sites and the task's memory alike. Blocks stay on the heap, so it
 * needs 24 GB for the whole desk.
 */
final class TableBenchmark {
  private static final long MEMORY_BYTES = 618L << 20;

  private TableBenchmark() {}

  public static void main(String[] args) {
    Path root = Path.of(args[0]);
    int divisor = Integer.parseInt(args[1]);
    ForestFolders.create(root.resolve("0"));
    long entities = new DeskTable(divisor).writeTo(root.resolve("0"));
    // The first build keeps the numbers that fit its memory, and warms the JVM.
    for (int generation = 1; generation <= 2; generation++) {
      var source = new TableSource(generation - 1, List.of(), 0);
      var spec = new BuildSpec(List.of(DeskTable.LINKS), 1, MEMORY_BYTES / divisor, source);
      Path folder = root.resolve(Integer.toString(generation));
      ForestFolders.create(folder);
      var build = new LocalBuild(spec, folder, (_, _) -> {});
      build.durability = PagedFileWriter.Durability.SYNCED;
      ForestTotals totals = time(build);
      if (totals.entities() != entities) {
        throw new AssertionError("the base has " + totals + ", and not " + entities + " entities");
      }
      DurableFiles.deleteTree(root.resolve(Integer.toString(generation - 1)));
    }
    ForestFolders.list(root.resolve("2"))
        .forEach(
            file ->
                System.out.printf("%s %d MB; ", file.getFileName(), file.toFile().length() >> 20));
    DurableFiles.deleteTree(root);
  }

  private static ForestTotals time(LocalBuild build) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    var costs = new TreeMap<BuildStep.Kind, long[]>();
    long begin = System.nanoTime();
    do {
      long wall = System.nanoTime();
      long cpu = threads.getCurrentThreadCpuTime();
      build.runStep();
      long[] cost = costs.computeIfAbsent(build.step.kind(), _ -> new long[2]);
      cost[0] += System.nanoTime() - wall;
      cost[1] += threads.getCurrentThreadCpuTime() - cpu;
      if (build.step.kind() == BuildStep.Kind.OFFER || build.step.kind() == BuildStep.Kind.CORE) {
        TaskSummary left = build.step.left();
        System.out.printf(
            "%d vertices, %d weights, %d edges; ", left.vertices(), left.weights(), left.edges());
      }
    } while (build.advance());
    costs.forEach(
        (kind, cost) ->
            System.out.printf("%s %.1f s (CPU %.1f); ", kind, cost[0] / 1e9, cost[1] / 1e9));
    System.out.printf(
        "%d MB spilled; in all %.1f s%n",
        build.spilledBytes >> 20, (System.nanoTime() - begin) / 1e9);
    return build.totals();
  }
}
