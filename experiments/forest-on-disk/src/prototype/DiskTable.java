package prototype;

import static prototype.SortedRun.VALUE_LONGS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One node's slice of a table from label to value: a small LSM tree with tiered merging and a cache
 * of records. Both designs use it unchanged. The last long of a value is never zero, so zero means
 * that a label is absent. One thread uses it, and merges run on threads of their own.
 */
final class DiskTable {
  private static final int INDEX_BITS = 24;

  /** A run, or several that are being merged into {@code merged}. */
  private record Tier(
      List<SortedRun> runs, int level, long lastFlush, CompletableFuture<SortedRun> merged) {}

  private final Path folder;
  private final Memtable memtable;
  private final RecordCache cache;
  private final PageReader reader;
  private final int mergeWidth;
  private final int filterBits;
  private boolean shareReads = true;
  private final List<Tier> tiers = new ArrayList<>();
  private long flushes;
  private int files;

  DiskTable(Path folder, Options options, long memtableBytes, long cacheBytes) {
    this.folder = folder;
    this.memtable = new Memtable(memtableBytes);
    this.cache =
        new RecordCache(
            options.text("cache").equals("none") ? 0 : cacheBytes,
            options.text("cache").equals("probation"));
    this.reader = new PageReader(options.integer("depth"));
    this.mergeWidth = options.integer("merge");
    this.filterBits = options.integer("filter-bits");
  }

  long flushes() {
    return flushes;
  }

  /** Whether lookups in the same or neighbouring pages of a run are served by one read. */
  void shareReads(boolean share) {
    shareReads = share;
  }

  void put(long[] record, int at) {
    memtable.put(record, at);
    cache.update(record[at], record[at + 1], record, at + 2);
    if (memtable.isFull()) {
      flush();
    }
  }

  /** Changes a label's value only for as long as it stays in the cache. */
  void overrideCached(long[] record, int at) {
    cache.update(record[at], record[at + 1], record, at + 2);
  }

  /** Returns the newest value of each label, ignoring the cache. */
  long[] getStored(long[] labels) {
    return getAll(labels, -1);
  }

  /** Returns the newest value of each label. */
  long[] getAll(long[] labels) {
    return getAll(labels, 0);
  }

  /** The same for labels that were absent after that many flushes, which skips the older runs. */
  long[] getAll(long[] labels, long absentAtFlush) {
    maintain();
    int count = labels.length / 2;
    long[] values = new long[VALUE_LONGS * count];
    long[] order = new long[count];
    int missing = 0;
    for (int i = 0; i < count; i++) {
      long high = labels[2 * i];
      long low = labels[2 * i + 1];
      if (!(absentAtFlush == 0 && cache.get(high, low, values, VALUE_LONGS * i))
          && !memtable.get(high, low, values, VALUE_LONGS * i)) {
        order[missing++] = low >> INDEX_BITS << INDEX_BITS | i;
      }
    }
    Counter.LOOKUPS.add(count);
    Counter.MEMORY_HITS.add(count - missing);
    if (absentAtFlush == flushes) {
      return values;
    }
    Arrays.sort(order, 0, missing);
    int[] pending = new int[missing];
    Arrays.setAll(pending, i -> (int) order[i] & (1 << INDEX_BITS) - 1);
    for (Tier tier : tiers.reversed()) {
      for (SortedRun run : tier.runs.reversed()) {
        if (tier.lastFlush > absentAtFlush) {
          missing = search(run, labels, values, pending, missing);
        }
      }
    }
    return values;
  }

  /** Passes on the newest record of every label. */
  void scan(Consumer<long[]> sink) {
    flush();
    SortedRun.merge(tiers.stream().flatMap(tier -> tier.runs.stream()).toList(), sink);
  }

  /** Looks for the pending labels in one run, and returns how many are still pending. */
  private int search(SortedRun run, long[] labels, long[] values, int[] pending, int count) {
    var candidates = new Longs();
    var reads = new Longs();
    var firstCandidates = new Longs();
    for (int p = 0; p < count; p++) {
      int i = pending[p];
      if (run.mayContain(labels[2 * i], labels[2 * i + 1])) {
        int page = run.pageOf(labels[2 * i + 1]);
        long distance = reads.size == 0 ? -1 : page - reads.values[reads.size - 2];
        int previous = reads.size == 0 ? -1 : (int) candidates.values[candidates.size - 1];
        boolean repeated = distance == 0 && labels[2 * previous + 1] == labels[2 * i + 1];
        if (repeated || (shareReads && distance >= 0 && distance < PageReader.MAX_PAGES)) {
          reads.values[reads.size - 1] = Math.max(reads.values[reads.size - 1], distance + 1);
        } else {
          reads.add(page, 1);
          firstCandidates.add(candidates.size);
        }
        candidates.add((long) page << 32 | i);
      }
    }
    if (candidates.size == 0) {
      return count;
    }
    firstCandidates.add(candidates.size);
    reader.read(
        run.descriptor,
        reads,
        (read, memory, offset) -> {
          for (long c = firstCandidates.values[read]; c < firstCandidates.values[read + 1]; c++) {
            int page = (int) (candidates.values[(int) c] >>> 32);
            int i = (int) candidates.values[(int) c];
            long high = labels[2 * i];
            long low = labels[2 * i + 1];
            long at = offset + (page - reads.values[2 * read]) * SortedRun.PAGE_BYTES;
            if (run.search(memory, at, page, high, low, values, VALUE_LONGS * i)) {
              cache.put(high, low, values, VALUE_LONGS * i);
            } else {
              Counter.FILTER_FALSE_POSITIVES.add(1);
            }
          }
        });
    int kept = 0;
    for (int p = 0; p < count; p++) {
      if (values[VALUE_LONGS * pending[p] + 2] == 0) {
        pending[kept++] = pending[p];
      }
    }
    return kept;
  }

  private void flush() {
    var writer = new SortedRun.Writer(nextFile(), memtable.count(), filterBits);
    memtable.drainTo(writer);
    tiers.add(new Tier(List.of(writer.finish()), 0, ++flushes, null));
    Counter.RUNS.add(1);
    maintain();
  }

  /** Puts finished merges in place of their inputs, and starts the merges that are due. */
  private void maintain() {
    tiers.replaceAll(
        tier -> {
          if (tier.merged == null || !tier.merged.isDone()) {
            return tier;
          }
          tier.runs.forEach(SortedRun::delete);
          Counter.RUNS.add(1 - tier.runs.size());
          return new Tier(List.of(tier.merged.join()), tier.level + 1, tier.lastFlush, null);
        });
    for (int first = 0; mergeWidth > 1 && first + mergeWidth <= tiers.size(); first++) {
      List<Tier> inputs = tiers.subList(first, first + mergeWidth);
      int level = inputs.getFirst().level;
      if (inputs.stream().allMatch(tier -> tier.level == level && tier.merged == null)) {
        List<SortedRun> runs = inputs.stream().map(tier -> tier.runs.getFirst()).toList();
        var merging = new Tier(runs, level, inputs.getLast().lastFlush, startMerge(runs));
        inputs.clear();
        tiers.add(first, merging);
      }
    }
  }

  private CompletableFuture<SortedRun> startMerge(List<SortedRun> runs) {
    long records = runs.stream().mapToLong(SortedRun::count).sum();
    var writer = new SortedRun.Writer(nextFile(), records, filterBits);
    return CompletableFuture.supplyAsync(
        () -> {
          SortedRun.merge(runs, record -> writer.add(record, 0));
          return writer.finish();
        },
        Thread.ofPlatform()::start);
  }

  private Path nextFile() {
    return folder.resolve("run-" + files++);
  }
}
