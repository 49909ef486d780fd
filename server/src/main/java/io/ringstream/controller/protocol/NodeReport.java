package io.ringstream.controller.protocol;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.ringstream.api.Status;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.os.CoreLoad;
import io.ringstream.platform.raft.MemberElectionState;
import io.ringstream.platform.raft.ReplicatedLog;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state that a node reports in each heartbeat.
 *
 * @param incarnation differs each time its process starts
 * @param stageCapacity the blocks that one of its stages holds
 * @param purgedThrough its disk holds nothing that this many of the first jobs dropped
 * @param load of its cores, lately; null before the third feature level
 */
public record NodeReport(
    long incarnation,
    long metadataVersion,
    Disk disk,
    int stageCapacity,
    int purgedThrough,
    List<ReplicaStatus> copies,
    List<JournalStatus> journals,
    List<Partition> partitions,
    Status.Delays delays,
    @Since(FeatureLevels.THIRD) CoreLoad.@Nullable Shares load) {

  /** A report that does not say how busy the node is. */
  public NodeReport(
      long incarnation,
      long metadataVersion,
      Disk disk,
      int stageCapacity,
      int purgedThrough,
      List<ReplicaStatus> copies,
      List<JournalStatus> journals,
      List<Partition> partitions,
      Status.Delays delays) {
    this(
        incarnation,
        metadataVersion,
        disk,
        stageCapacity,
        purgedThrough,
        copies,
        journals,
        partitions,
        delays,
        null);
  }

  /**
   * The room that a cut needs for a second forest counts as used.
   *
   * @param full it takes no more links; this comes a margin before {@code fill} reaches 1
   * @param unusedBytes what the file system has free, whatever the reserve and the limit
   * @param reservedBytes the part of {@code freeBytes} that its ledger has given to writes under
   *     way
   * @param shards what the replicas held at least, when the disk was measured
   * @param viewBytes what the files of the views without a reserve take
   */
  @JsonIgnoreProperties({"viewFill", "lostBytes", "lostFill"})
  public record Disk(
      double fill,
      boolean full,
      long freeBytes,
      long marginBytes,
      long unusedBytes,
      long reservedBytes,
      List<ShardSize> shards,
      @Since(FeatureLevels.SECOND) long viewBytes) {
    private static final long UNKNOWN_BYTES = 1L << 60;

    /** A disk without views. */
    public Disk(
        double fill,
        boolean full,
        long freeBytes,
        long marginBytes,
        long unusedBytes,
        long reservedBytes,
        List<ShardSize> shards) {
      this(fill, full, freeBytes, marginBytes, unusedBytes, reservedBytes, shards, 0);
    }

    /** A disk whose size is not known. */
    public Disk(double fill, boolean full) {
      this(fill, full, full ? 0 : UNKNOWN_BYTES, 0, List.of());
    }

    /** A disk that keeps no room for a cut. */
    public Disk(
        double fill, boolean full, long freeBytes, long marginBytes, List<ShardSize> shards) {
      this(fill, full, freeBytes, marginBytes, freeBytes, 0, shards);
    }

    /** How far the file system is into its margin, whatever the reserve and the limit. */
    public long marginUsedBytes() {
      return Math.max(0, marginBytes - unusedBytes);
    }

    /** Whether it is full, and would have a whole margin to spare without the views. */
    public boolean isFullOfViews() {
      return freeBytes < marginBytes && freeBytes + viewBytes >= 2 * marginBytes;
    }

    /** Whether it would be a margin from full with a reserve for every view that has none. */
    public boolean canReserveForViews() {
      return freeBytes - 2 * viewBytes >= 2 * marginBytes;
    }

    public boolean hasOnlyItsReserve() {
      return fill >= 1;
    }

    /** Links and their index may not take the last half of the margin, which a purge needs. */
    public long usableBytes() {
      return freeBytes - marginBytes / 2;
    }

    public ShardSize sizeOf(int shard) {
      return shards.stream()
          .filter(size -> size.shard() == shard)
          .findFirst()
          .orElse(ShardSize.empty(shard));
    }

    public Disk withLedger(long reserved, boolean onlyPurges) {
      return new Disk(
          fill,
          full || onlyPurges,
          freeBytes,
          marginBytes,
          unusedBytes,
          reserved,
          shards,
          viewBytes);
    }

    public Disk including(List<ShardSize> sizes) {
      return new Disk(
          fill, full, freeBytes, marginBytes, unusedBytes, reservedBytes, sizes, viewBytes);
    }
  }

  /**
   * How many of a shard's positions a replica holds, and the bytes of its segments.
   *
   * @param purgeSteps grows while a purge makes progress
   */
  public record ShardSize(int shard, long positions, long bytes, long purgeSteps) {
    public static ShardSize empty(int shard) {
      return new ShardSize(shard, 0, 0, 0);
    }
  }

  /**
   * The node's replica of a partition of the directory.
   *
   * @param stages it has every file of this many stages, synced
   * @param paused it fetches no new stage because the disk is too full
   * @param stagesInEpoch like {@code stages}, with the provisional files of that ring epoch
   */
  public record Partition(
      long generation,
      int partition,
      int stages,
      long bytes,
      boolean paused,
      long ringEpoch,
      int stagesInEpoch) {
    /** A replica without provisional files. */
    public Partition(long generation, int partition, int stages, long bytes, boolean paused) {
      this(generation, partition, stages, bytes, paused, 0, stages);
    }

    /**
     * How many stages it has of the generation as it is now, which the replica may not know yet.
     */
    public int stagesOf(ForestGeneration now) {
      if (ringEpoch == now.ringEpoch()) {
        return stagesInEpoch;
      }
      return ringEpoch == now.directory().retiredEpoch()
          ? Math.max(stages, Math.min(stagesInEpoch, now.directory().retired()))
          : stages;
    }
  }

  /**
   * The node's replica of a Raft group.
   *
   * @param complete it has caught up, and has no gap
   * @param members the group's members, as its log has them; empty while they change
   * @param candidacy null while it knows a leader
   * @param uncounted the followers that are no full copies, if it leads a shard
   * @param stuckOn its first missing links, if no replica and no file of its own has supplied them
   */
  public record ReplicaStatus(
      int group,
      boolean complete,
      boolean leads,
      Set<Integer> members,
      @Nullable MemberElectionState candidacy,
      Producers producers,
      long unindexedLinks,
      @Since(FeatureLevels.FOURTH) List<Integer> uncounted,
      @Since(FeatureLevels.FOURTH) @Nullable MissingLinks stuckOn) {
    public ReplicaStatus {
      uncounted = Objects.requireNonNullElse(uncounted, List.of());
    }

    /** A replica that remembers no producers, such as the controller's. */
    public ReplicaStatus(
        int group,
        boolean complete,
        boolean leads,
        Set<Integer> members,
        @Nullable MemberElectionState candidacy) {
      this(group, complete, leads, members, candidacy, new Producers(0, false), 0, List.of(), null);
    }

    public ReplicaStatus with(Producers remembered) {
      return new ReplicaStatus(
          group,
          complete,
          leads,
          members,
          candidacy,
          remembered,
          unindexedLinks,
          uncounted,
          stuckOn);
    }

    public ReplicaStatus withUnindexed(long links) {
      return new ReplicaStatus(
          group, complete, leads, members, candidacy, producers, links, uncounted, stuckOn);
    }

    public ReplicaStatus withShortfalls(List<Integer> followers, @Nullable MissingLinks own) {
      return new ReplicaStatus(
          group, complete, leads, members, candidacy, producers, unindexedLinks, followers, own);
    }

    public static ReplicaStatus of(int group, ReplicatedLog<?> log, boolean hasNoGap) {
      return new ReplicaStatus(
          group,
          log.isCaughtUp() && hasNoGap,
          log.isLeader(),
          log.members(),
          log.candidacy().orElse(null));
    }

    public static ReplicaStatus closed(int group) {
      return new ReplicaStatus(group, false, false, Set.of(), null);
    }
  }

  /** The positions of a shard from {@code from} up to, but not including, {@code to}. */
  public record MissingLinks(long from, long to) {}

  /**
   * A replica's memory of producers.
   *
   * @param fill the share that it has used of its limit of names
   * @param lost it lacks a file of them, and so does every other replica
   */
  public record Producers(double fill, boolean lost) {}

  /**
   * The journal of a stage that the node hosts.
   *
   * @param paused the disk has no room for the files of its sealed stage
   */
  public record JournalStatus(RingEpochId ringEpoch, int stage, boolean paused) {}

  public Optional<ReplicaStatus> replica(int group) {
    return copies.stream().filter(replica -> replica.group() == group).findFirst();
  }
}
