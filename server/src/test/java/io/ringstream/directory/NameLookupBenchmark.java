package io.ringstream.directory;

import static com.google.common.base.Preconditions.checkState;

import io.ringstream.forest.NameRunMerger;
import io.ringstream.forest.NameRunWriter;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.ForestLayout;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.model.LinkAddress;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Prints the CPU time of looking a name up in a partition with a base and nine runs, and of merging
 * one. Run it pinned to one core, and give it a folder with room for 800 MB.
 */
final class NameLookupBenchmark {
  private static final int BASE_NAMES = 20_000_000;
  private static final int NAMES_PER_ERA = 64_000;
  private static final int[] ERAS_PER_RUN = {64, 16, 16, 4, 4, 4, 1, 1, 1};
  private static final int BUSY_NAMES = 200_000;
  private static final int LOOKUPS = 1 << 20;

  private NameLookupBenchmark() {}

  public static void main(String[] args) {
    var store = new LocalPartitions(1, new ForestLayout(1, true), Path.of(args[0]), 256 << 20);
    store.open(0);
    write(store, 0, 1, BASE_NAMES);
    int end = 1;
    for (int eras : ERAS_PER_RUN) {
      write(store, end, end + eras, eras * NAMES_PER_ERA);
      end += eras;
    }
    while (store.get(0, PartitionStore::loadSomeFilters)) {}
    var random = new SplittableRandom(1);
    for (int round = 0; round < 4; round++) {
      for (int batch : new int[] {64, 4_096}) {
        for (String kind : List.of("new", "known", "busy")) {
          boolean known = !kind.equals("new");
          int spacing = kind.equals("busy") ? BASE_NAMES / BUSY_NAMES : 1;
          long[] names = new long[2 * batch];
          long start = cpuNanos();
          for (int done = 0; done < LOOKUPS; done += batch) {
            for (int i = 0; i < batch; i++) {
              names[2 * i + 1] = low(random.nextInt(BASE_NAMES / spacing) * spacing, BASE_NAMES);
              names[2 * i] = known ? high(names[2 * i + 1], 0) : random.nextLong();
            }
            checkState(store.lookUpNames(names, end).foundCount() == (known ? batch : 0));
          }
          System.out.printf("%s by %d: %d ns; ", kind, batch, (cpuNanos() - start) / LOOKUPS);
        }
      }
      System.out.printf(
          "merge: %d ns%n",
          mergeNanos(store, Path.of(args[0], "merged-" + ProcessHandle.current().pid())));
    }
  }

  private static long mergeNanos(LocalPartitions store, Path output) {
    List<ForestFileId> runs =
        store.get(0, PartitionStore::files).stream()
            .filter(run -> run.stages() == 4 || run.stages() == 16)
            .toList();
    List<PagedFile> inputs =
        runs.stream()
            .map(run -> new PagedFile(store.get(0, files -> files.path(run)), run))
            .toList();
    long start = cpuNanos();
    try (var merger = new NameRunMerger(inputs, writer(output, runs.getFirst()))) {
      while (!merger.step()) {}
    }
    ForestFolders.delete(output);
    return (cpuNanos() - start)
        / NAMES_PER_ERA
        / runs.stream().mapToInt(ForestFileId::stages).sum();
  }

  private static void write(LocalPartitions store, int from, int to, int names) {
    var id = new ForestFileId(1, 0, ForestFileId.Kind.NAMES, from, to);
    if (store.get(0, files -> files.has(id))) {
      return;
    }
    var random = new SplittableRandom(from);
    try (PagedFileWriter file = writer(store.get(0, files -> files.path(id)), id)) {
      var run = new NameRunWriter(file, store.partitioning(), names);
      for (int i = 0; i < names; i++) {
        long low = low(i, names);
        long set = high(random.nextInt(2_000), 0);
        long address = LinkAddress.of(random.nextInt(64), random.nextInt(1_450_000_000));
        run.add(high(low, from), low, random.nextInt(from, to), address, 1, set, set, 0);
      }
      run.commit();
    }
    store.add(id, ForestFolders::delete);
  }

  private static long low(int name, int names) {
    long step = Long.divideUnsigned(-1, names);
    return name * step + Math.unsignedMultiplyHigh(high(name, 0), step);
  }

  private static long high(long low, int era) {
    return new SplittableRandom(low + era).nextLong();
  }

  private static PagedFileWriter writer(Path path, ForestFileId id) {
    return new PagedFileWriter(path, id, "benchmark", PagedFileWriter.Durability.TRANSIENT);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
