package prototype;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** What a node counts. The coordinator sums each over all nodes. */
enum Counter {
  LOOKUPS,
  MEMORY_HITS,
  READS,
  READ_BYTES,
  FILTER_FALSE_POSITIVES,
  WRITTEN_BYTES,
  DISK_BYTES,
  TABLE_MEMORY_BYTES,
  RUNS,
  MESSAGES,
  NETWORK_BYTES,
  BUNDLES,
  EXCHANGES,
  BUILDER_LINKS,
  CPU_NANOS;

  private final AtomicLong value = new AtomicLong();

  void add(long amount) {
    value.addAndGet(amount);
  }

  static long[] snapshot() {
    CPU_NANOS.value.set(ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos());
    return Arrays.stream(values()).mapToLong(counter -> counter.value.get()).toArray();
  }
}
