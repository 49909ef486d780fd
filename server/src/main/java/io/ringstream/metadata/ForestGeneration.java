package io.ringstream.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * One forest: its newest stages in a ring, and the retired ones in a directory on disk. {@link
 * GenerationPurpose} says what it is for, and {@link #state} how far it has got. A generation that
 * version 0.1 stored reads as one that was discarded.
 *
 * @param jobsThrough it is the graph after that many jobs
 * @param ringEpoch grows whenever the ring has to start again from {@code base}
 * @param floor it answers at no watermark below this, since earlier rings may have answered there
 * @param earlierLinks the links that had been saved when it began, all of which it must take in
 * @param view null in the main forest
 * @param flaw null if its groups can be trusted
 */
@JsonIgnoreProperties({"posts", "fullAt"})
public record ForestGeneration(
    long id,
    @JsonProperty("ordersThrough") int jobsThrough,
    @JsonProperty("layout") long ringEpoch,
    RingAssignment ring,
    DirectoryAssignment directory,
    RingCheckpoint base,
    long floor,
    long earlierLinks,
    @Nullable ViewScope view,
    @Since(FeatureLevels.FOURTH) @Nullable ForestFlaw flaw) {

  /** The ids of views' generations are above this, so a folder's name says whose files it has. */
  private static final long VIEW_IDS = 1_000_000_000_000L;

  private static final long VIEW_REST_MILLIS = 500;

  /** With more views than this, those that serve rest twice as long. */
  private static final int FEW_VIEWS = 4;

  public ForestGeneration {
    ring = requireNonNullElse(ring, RingAssignment.NONE);
    directory = requireNonNullElse(directory, DirectoryAssignment.NONE);
  }

  /** A generation that has not been assigned to nodes yet. */
  public static ForestGeneration empty(long id, int jobsThrough, int shards) {
    return new ForestGeneration(
        id,
        jobsThrough,
        0,
        RingAssignment.NONE,
        DirectoryAssignment.NONE,
        RingCheckpoint.empty(shards),
        0,
        0,
        null,
        null);
  }

  public static boolean isOfView(long id) {
    return id > VIEW_IDS;
  }

  public boolean isOfView() {
    return view != null;
  }

  static ForestGeneration emptyOfView(long number, int jobsThrough, int shards, ViewScope scope) {
    return empty(VIEW_IDS + number, jobsThrough, shards).with(scope);
  }

  /** Only for a view's generation. */
  public ViewScope scope() {
    return requireNonNull(view);
  }

  /** The key of its forest in {@link Forests#byView}. */
  public String forestId() {
    return view == null ? Forest.MAIN_VIEW : view.id();
  }

  public AppliedJobs appliedJobs() {
    return new AppliedJobs(jobsThrough, view == null ? jobsThrough : view.taggingsThrough());
  }

  public RingEpochId ringEpochId() {
    return new RingEpochId(id, ringEpoch);
  }

  public GenerationState state() {
    if (!ring.stages().isEmpty()) {
      return GenerationState.HAS_RING;
    }
    if (directory.partitions().isEmpty()) {
      return ringEpoch > 0 ? GenerationState.DISCARDED : GenerationState.NEW;
    }
    if (!directory.awaitsBase()) {
      return GenerationState.AWAITING_RING;
    }
    return requireNonNull(directory.base()).isBuilt()
        ? GenerationState.COPYING_BASE
        : GenerationState.BUILDING_BASE;
  }

  public boolean isLaidOut() {
    return state() == GenerationState.HAS_RING;
  }

  public boolean wasDiscarded() {
    return state() == GenerationState.DISCARDED;
  }

  public boolean isOfEarlierRelease() {
    return flaw == ForestFlaw.OF_EARLIER_RELEASE;
  }

  /** The most stages that its ring may have. */
  public int maxStages(ClusterMetadata metadata) {
    if (isOfView()) {
      return new ViewMemory(metadata).maxStagesOfView();
    }
    return Math.min(metadata.maxStages(), HomeAssignment.MAX_STAGES);
  }

  /**
   * How long a view's head and journals rest between their regular messages, which cost it more
   * than its links do. No question waits for that. A sealed stage does, to be retired.
   */
  public long restMillis(ClusterMetadata metadata) {
    if (!isOfView()) {
      return 0;
    }
    int stages = Math.max(1, ring.stages().size());
    boolean serves =
        metadata.forests().generation(id).filter(metadata.forests()::serves).isPresent();
    long rest =
        serves && metadata.forests().views().size() > FEW_VIEWS
            ? 2 * VIEW_REST_MILLIS
            : VIEW_REST_MILLIS;
    return stages >= maxStages(metadata) ? VIEW_REST_MILLIS / 10 : rest / stages;
  }

  public int head() {
    return ring.head().host();
  }

  public int builder() {
    return isLaidOut() ? ring.stages().getLast().host() : RpcException.NOBODY;
  }

  public ForestGeneration with(RingAssignment next) {
    return new ForestGeneration(
        id, jobsThrough, ringEpoch, next, directory, base, floor, earlierLinks, view, flaw);
  }

  public ForestGeneration with(DirectoryAssignment next) {
    return new ForestGeneration(
        id, jobsThrough, ringEpoch, ring, next, base, floor, earlierLinks, view, flaw);
  }

  public ForestGeneration with(ViewScope next) {
    return new ForestGeneration(
        id, jobsThrough, ringEpoch, ring, directory, base, floor, earlierLinks, next, flaw);
  }

  public ForestGeneration with(ForestFlaw found) {
    return new ForestGeneration(
        id, jobsThrough, ringEpoch, ring, directory, base, floor, earlierLinks, view, found);
  }

  public ForestGeneration withFloor(long watermark) {
    return new ForestGeneration(
        id, jobsThrough, ringEpoch, ring, directory, base, watermark, earlierLinks, view, flaw);
  }

  public ForestGeneration begunAt(long savedLinks) {
    return new ForestGeneration(
        id, jobsThrough, ringEpoch, ring, directory, base, floor, savedLinks, view, flaw);
  }

  /** The next ring epoch. It has the stages of the checkpoint that are not yet retired. */
  public ForestGeneration restartedFrom(RingCheckpoint checkpoint) {
    RingCheckpoint start = checkpoint.startingAt(directory.retired());
    RingAssignment open =
        ring.only(start.firstStage(), Math.max(start.firstStage() + 1, start.endStage()));
    return new ForestGeneration(
        id,
        jobsThrough,
        ringEpoch + 1,
        open.restarted(),
        directory.withSealed(directory.retired()),
        start,
        floor,
        earlierLinks,
        view,
        flaw);
  }
}
