package io.ringstream.platform.config;

import java.io.File;
import java.util.List;

/** How many cores a node spreads its work over. See journal/larger-nodes.md. */
public record CoreBudget(int count) {

  /** A node's JVM is told of two processors, so its launcher passes on the real number. */
  private static final String PROPERTY = "ringstream.cores";

  /** A parser may need 12 MiB, mostly for a zstd window, out of the JVM's slack. */
  private static final long BYTES_PER_CORE = 224 * MemoryBudget.MIB;

  private static final long BASE_BYTES = 256 * MemoryBudget.MIB;

  /** Beyond this, the node's single threads are the limit. */
  private static final int MAX_USED = 8;

  private static final int MIN_FOR_PARALLEL_COLLECTOR = 4;

  /**
   * A round waits for every node, and among this many, one is too often amid a full collection or
   * behind other threads. So they use G1, for about 5% more CPU, and put the threads of rounds
   * further ahead, which slows a full core. See journal/stops-of-a-letter.md.
   */
  public static final int MIN_MEMBERS_FOR_SHORT_WAITS = 24;

  static CoreBudget of(int cores, MemoryBudget memory) {
    return new CoreBudget(
        Math.min(
            cores, Math.clamp((memory.totalBytes() - BASE_BYTES) / BYTES_PER_CORE, 1, MAX_USED)));
  }

  /** The cores on which this process may run, but no more than its share of the machine's. */
  static int detect(NodeAddress self, List<NodeAddress> members) {
    int allowed = Runtime.getRuntime().availableProcessors();
    String[] all = new File("/sys/devices/system/cpu").list((_, name) -> name.matches("cpu\\d+"));
    int ofMachine = all == null ? allowed : Math.max(allowed, all.length);
    return Integer.getInteger(PROPERTY, share(allowed, ofMachine, self, members));
  }

  static int share(int allowed, int ofMachine, NodeAddress self, List<NodeAddress> members) {
    long here = members.stream().filter(member -> member.host().equals(self.host())).count();
    return Math.clamp(ofMachine / here, 1, allowed);
  }

  /** What a node's JVM must be started with, beside the options for its memory. */
  public List<String> jvmOptions(int members) {
    return List.of(
        "-D" + PROPERTY + "=" + count,
        // Libraries size their pools of threads and buffers by this.
        "-XX:ActiveProcessorCount=2",
        "-XX:+Use" + collector(members) + "GC",
        "-XX:ParallelGCThreads=" + count,
        // In smaller regions, each log entry or reply of a megabyte would need its own.
        "-XX:G1HeapRegionSize=4m",
        "-XX:-UseAdaptiveSizePolicy");
  }

  private String collector(int members) {
    if (members >= MIN_MEMBERS_FOR_SHORT_WAITS) {
      return "G1";
    }
    return count < MIN_FOR_PARALLEL_COLLECTOR ? "Serial" : "Parallel";
  }
}
