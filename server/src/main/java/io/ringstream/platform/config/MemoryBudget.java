package io.ringstream.platform.config;

import java.util.List;

/**
 * Divides a node's memory among its components. Every limit on a queue or table follows from here.
 *
 * <pre>
 *             1g     2g
 * JVM        240    240   code, classes, stacks, native libraries, and slack
 * direct      64     64   socket and log buffers
 * heap       421    507   requests, queues, producers, ring messages, questions, the index, watches
 * forest     299   1237   up to four stages, and two caches for each of two generations
 * </pre>
 *
 * <p>The direct memory counts on twelve shard replicas. Each further one takes 2 MiB of the slack.
 *
 * <p>At 2g, a generation's memtable takes two stages' memory. One is room that its short ring
 * leaves, and the standbys' half comes out of the filter cache. That leaves 326 MiB for filters.
 * Five billion entities on 64 nodes need 298 MiB of them, for two homes and two standbys a node.
 */
public record MemoryBudget(long totalBytes, long heapBytes, long forestBytes) {
  public static final long MIB = 1 << 20;
  public static final long MIN_TOTAL_BYTES = 1024 * MIB;
  public static final long MIN_FOREST_BYTES = 4 * MIB;
  public static final int STAGES_PER_NODE = 4;

  /** No node is given more shard replicas. Each has a write buffer, and caches on the heap. */
  public static final int MAX_REPLICAS_PER_NODE = 24;

  /** On an idle core, a stage of this size loads in a third of a second and retires in two. */
  public static final long MAX_STAGE_BYTES = 62 * MIB;

  private static final long MAX_LABEL_CACHE_BYTES = 96 * MIB;
  private static final long MIN_BUILD_BYTES = 16 * MIB;
  private static final long JVM_BYTES = 240 * MIB;
  private static final long DIRECT_BYTES = 64 * MIB;
  private static final int USUAL_REPLICAS = 12;
  private static final long LOG_BUFFER_BYTES = 2 * MIB;

  /** Added to the heap for the index and its questions, which seldom all reach their limits. */
  private static final long QUERY_HEAP_BYTES = 48 * MIB;

  /** {@code forestLimitBytes} can only lower the forest's share. */
  public static MemoryBudget of(long totalBytes, long forestLimitBytes) {
    if (totalBytes < MIN_TOTAL_BYTES) {
      throw new StartupException("A node needs at least 1g of memory: raise the memory setting.");
    }
    if (forestLimitBytes < MIN_FOREST_BYTES) {
      throw new StartupException("The forest needs at least 4m: raise the forest-memory setting.");
    }
    long heapBytes = Math.min(288 * MIB + totalBytes / 12, 1024 * MIB) + QUERY_HEAP_BYTES;
    long rest = totalBytes - JVM_BYTES - DIRECT_BYTES - heapBytes;
    return new MemoryBudget(totalBytes, heapBytes, Math.min(rest, forestLimitBytes));
  }

  /** The stages may take half of the forest's memory. Most nodes host none or one. */
  public long stageBytes() {
    return Math.min(MAX_STAGE_BYTES, forestBytes / 2 / STAGES_PER_NODE);
  }

  /** For each generation: the directory entries that this node's shards used lately. */
  public long labelCacheBytes() {
    return Math.min(MAX_LABEL_CACHE_BYTES, forestBytes / 16);
  }

  /** For each generation: the filters of this node's partitions, at two bytes an entity. */
  public long filterCacheBytes() {
    return (forestBytes - STAGES_PER_NODE * stageBytes()) / 2 - labelCacheBytes();
  }

  /**
   * For a task of a bulk build. It borrows its generation's caches, which are empty until the base
   * is ready. A forest that is limited to less leaves the node enough for the minimum.
   */
  public long buildBytes() {
    return Math.max(MIN_BUILD_BYTES, filterCacheBytes() + labelCacheBytes());
  }

  /** For request bodies and the batches made of them, from their first byte to their reply. */
  public long gatewayBytes() {
    return ingestHeapBytes() * 2 / 9;
  }

  /**
   * For the producers that a node's shard replicas remember. Replicas hold the same ones in memory,
   * so every node goes by the smallest that could be a member.
   */
  public static long producerBytes() {
    return of(MIN_TOTAL_BYTES, MIN_FOREST_BYTES).ingestHeapBytes() / 4;
  }

  /** For batches that wait at the shards that this node leads. */
  public long appendQueueBytes() {
    return ingestHeapBytes() / 6;
  }

  /**
   * The same while watches and producers take that much. Neither can give memory back, so when both
   * are near their limits, the queues make do with what is left and senders wait.
   */
  public long appendQueueBytes(long usedByWatches, long usedByProducers) {
    long others =
        gatewayBytes()
            + retryBytes(gatewayBytes())
            + queryBytes()
            + scanBytes()
            + indexBytes()
            + Math.min(usedByWatches, watchBytes())
            + Math.min(usedByProducers, producerBytes());
    return Math.min(appendQueueBytes(), heapBytes - others);
  }

  /** For the retries of batches that a gateway with that much room has refused. */
  public static long retryBytes(long gatewayBytes) {
    return gatewayBytes / 8;
  }

  /** For the questions about links that this node coordinates. */
  public long queryBytes() {
    return heapBytes / 12;
  }

  /** For reading this node's replicas on behalf of such questions. */
  public long scanBytes() {
    return heapBytes / 12;
  }

  /** For watches and their alerts. */
  public long watchBytes() {
    return heapBytes / 3;
  }

  /** For building one run of the index. A small forest has few links, and so small runs. */
  public long indexBytes() {
    return Math.min(heapBytes / 24, forestBytes / 2);
  }

  /**
   * What a node's JVM must be started with, to stay inside this budget.
   *
   * @param replicas how many shard replicas it must be able to open
   */
  public List<String> jvmOptions(int replicas) {
    long directBytes = DIRECT_BYTES + (replicas - USUAL_REPLICAS) * LOG_BUFFER_BYTES;
    return List.of(
        "-Xms" + heapBytes,
        "-Xmx" + heapBytes,
        "-Xmn" + heapBytes * 2 / 5,
        // What outlives two collections is a log's cache, and would be copied thirteen times more.
        "-XX:MaxTenuringThreshold=2",
        // RE2/J recurses once for each optional repeat in a pattern. Unused stack is not resident.
        "-Xss2m",
        "-XX:MaxDirectMemorySize=" + directBytes,
        "-XX:ReservedCodeCacheSize=64m",
        "-XX:+UseCompactObjectHeaders",
        "-XX:+ExitOnOutOfMemoryError",
        "-XX:-UsePerfData",
        "-XX:TrimNativeHeapInterval=5000",
        "-Djdk.nio.maxCachedBufferSize=262144",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow");
  }

  /**
   * Overrides {@link #jvmOptions} for G1. It keeps large arrays beside the young generation, and
   * stops for a full collection if they leave it no room. See journal/slowest-rounds.md.
   */
  public String youngOptionForG1() {
    return "-Xmn" + heapBytes / 4;
  }

  private long ingestHeapBytes() {
    return heapBytes - QUERY_HEAP_BYTES;
  }
}
