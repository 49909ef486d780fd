package io.ringstream.metadata;

import io.ringstream.api.View;
import io.ringstream.forest.Stage;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.config.MemoryBudget;

/**
 * Divides each node's memory for forests between the main forest and the views. Each share that a
 * view holds has room for two generations, and comes out of the main forest's filter caches and out
 * of the greatest length of its rings. Without views, the main forest has all of it.
 */
public record ViewMemory(ClusterMetadata metadata) {
  /** So many builds of views may be past their first step at once. */
  public static final int BUILDS_AT_ONCE = 2;

  /** What each of those gets, as a part of the main forest's build memory. */
  public static final double BUILD_PART = 0.1;

  /** The parts of a filter cache that those builds take, and that the caches of all shares do. */
  private static final double CACHE_FOR_BUILDS = 0.125;

  private static final double CACHE_FOR_SHARES = 0.5;

  /** How many full-size stages of each node all shares take. */
  private static final double STAGES_FOR_SHARES = 2;

  /**
   * One or two nodes have no stage to spare. This part of both filter caches makes room for one.
   */
  private static final double CACHE_FOR_A_STAGE = 1.0 / 3;

  /** The least that a node has, whatever part of it the forest-memory setting lets a forest use. */
  private static final MemoryBudget SMALLEST =
      MemoryBudget.of(MemoryBudget.MIN_TOTAL_BYTES, Long.MAX_VALUE);

  /** A stage of that node has room for more than this. */
  private static final int SMALLEST_STAGE_BLOCKS = 1 << 20;

  /** Those that no view needs. They may have been lent. */
  public int freeShares() {
    return View.MEMORY_SHARES
        - metadata.forests().views().values().stream().mapToInt(StoredView::shares).sum();
  }

  /** A generation's filter cache. {@code fullBytes} is the main forest's when there is no view. */
  public long filterCacheBytes(ForestGeneration generation, long fullBytes) {
    long bytes = portion(cachePart(generation), fullBytes, SMALLEST.filterCacheBytes());
    HomeAssignment homes = generation.ring().homes();
    // Rings with homes are short. On enough nodes they leave two stages' room for the homes' names.
    boolean hasRoom =
        usedPart() == 0 && metadata.membership().workers().size() >= HomeAssignment.MAX_STAGES;
    if (homes == null) {
      return bytes;
    }
    long memtableBytes = homes.memtableBytes() * (generation.ring().hasLineup() ? 2 : 1);
    long room = hasRoom ? Stage.bytesOf(homes.stageCapacity()) : 0;
    return Math.max(bytes / 4, bytes - Math.max(0, memtableBytes - room));
  }

  /**
   * A node's homes of the main forest take one stage's memory. So do its standbys, and the homes of
   * all views. A node too small for a full-size stage cannot spare that of its filter cache, so its
   * homes and standbys share one.
   */
  public int memtableNames(ForestGeneration generation, int fullCapacity) {
    boolean isSmall =
        fullCapacity >= SMALLEST_STAGE_BLOCKS
            && fullCapacity < Stage.capacityOf(MemoryBudget.MAX_STAGE_BYTES);
    double mainPart = isSmall && hasStandbys(generation) ? 0.5 : 1;
    double part = generation.isOfView() ? partOf(generation) : mainPart;
    return (int) portion(part, fullCapacity, SMALLEST_STAGE_BLOCKS)
        / HomeAssignment.BLOCKS_PER_NAME;
  }

  /** Whether its next ring epoch will. A view's replay is short, and its memory is scarce. */
  public boolean hasStandbys(ForestGeneration generation) {
    return metadata.featureLevel() >= FeatureLevels.THIRD && !generation.isOfView();
  }

  /** The same for the cache of labels, which is at most a third of the size of that of filters. */
  public long labelCacheBytes(ForestGeneration generation, long fullBytes) {
    return generation.isOfView()
        ? portion(cachePart(generation), fullBytes, SMALLEST.labelCacheBytes())
        : fullBytes;
  }

  /** The part of its filter caches that the main forest keeps. */
  public double mainCachePart() {
    return usedPart() == 0
        ? 1
        : 1
            - CACHE_FOR_BUILDS
            - usedPart() * (CACHE_FOR_SHARES + (sparesStages() ? 0 : CACHE_FOR_A_STAGE));
  }

  /** With more entities than this for each share, under a fifth of a view's filters would fit. */
  public long entitiesPerShare(long fullFilterCacheBytes) {
    double bytes = fullFilterCacheBytes * CACHE_FOR_SHARES / View.MEMORY_SHARES;
    return (long) (2 * bytes * metadata.membership().workers().size());
  }

  public int stageCapacity(ForestGeneration generation, int fullCapacity) {
    return (int) portion(stagePart(generation), fullCapacity, SMALLEST_STAGE_BLOCKS);
  }

  /**
   * The size of a generation's stages, as a part of the main forest's. All fit with a node lost.
   */
  public double stagePart(ForestGeneration generation) {
    if (!generation.isOfView()) {
      return 1;
    }
    double stages =
        sparesStages() ? STAGES_FOR_SHARES * (metadata.membership().workers().size() - 1) : 1;
    return Math.min(1, stages * partOf(generation) / (2 * maxStagesOfView()));
  }

  int maxStagesOfView() {
    return sparesStages() ? 3 : 2;
  }

  public double mainStagesPerNode() {
    return MemoryBudget.STAGES_PER_NODE - (sparesStages() ? STAGES_FOR_SHARES * usedPart() : 0);
  }

  /** A part of what the node has, but no more than the main forest may use. */
  private static long portion(double part, long full, long smallest) {
    return Math.min(full, (long) (part * Math.max(full, smallest)));
  }

  private double cachePart(ForestGeneration generation) {
    return generation.isOfView() ? CACHE_FOR_SHARES * partOf(generation) * 3 / 4 : mainCachePart();
  }

  private double partOf(ForestGeneration generation) {
    // The caller may have the generation from an earlier version of the metadata.
    StoredView view = metadata.forests().views().get(generation.scope().id());
    return (view == null ? 1 : Math.max(1, view.heldShares())) / (double) View.MEMORY_SHARES;
  }

  private double usedPart() {
    int held = metadata.forests().views().values().stream().mapToInt(StoredView::heldShares).sum();
    return Math.min(1, held / (double) View.MEMORY_SHARES);
  }

  private boolean sparesStages() {
    return metadata.membership().workers().size() >= ClusterMetadata.REPLICAS;
  }
}
