package io.ringstream.controller.job;

import io.ringstream.api.Policy;
import io.ringstream.controller.protocol.ControllerMessages.Usage;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.ForeignFiles;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.PlacedShare;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestProgress;
import io.ringstream.metadata.JobRecord;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Tells whether the nodes that are up report their disks as they are after all done cuts. */
final class FreedSpace {
  /** A node measures its disk twice a second, on a loop that has other work too. */
  static final long MEASURED_WITHIN_MILLIS = 3_000;

  /**
   * A cut that drops under one link in this many is ignored, so that such cuts cannot stop aging.
   */
  private static final long NEGLIGIBLE = 1_000;

  /** How long a member may take to return and to get its replicas back. */
  private static final long RETURN_MILLIS = Duration.ofHours(6).toMillis();

  /** How long a node may take to delete a replica that has moved, and to report that room. */
  private static final long DELETED_WITHIN_MILLIS = 60_000;

  private final NodeLiveness liveness;
  private final LongSupplier nowMillis;
  private final NavigableMap<Long, Double> recentFills = new TreeMap<>();
  private final Map<Integer, StandIn> standIns = new TreeMap<>();
  private long lastUnpurgedMillis;
  private List<Integer> absent = List.of();
  private long standInsUntilMillis;

  /** A node that was last seen then to hold more replicas than its own. */
  private record StandIn(double leastOwnShare, long seenMillis) {}

  FreedSpace(NodeLiveness liveness, LongSupplier nowMillis) {
    this.liveness = liveness;
    this.nowMillis = nowMillis;
    this.lastUnpurgedMillis = nowMillis.getAsLong();
    // A member may have returned just before this controller began.
    this.standInsUntilMillis = lastUnpurgedMillis + RETURN_MILLIS;
  }

  static boolean makesRoom(JobRecord job) {
    return job.state() instanceof JobRecord.Done done && done.dropped() > done.kept() / NEGLIGIBLE;
  }

  /** It must be called regularly. */
  void observe(ClusterMetadata metadata) {
    long now = nowMillis.getAsLong();
    List<Integer> down = metadata.workers().stream().filter(liveness::isDown).toList();
    if (!absent.containsAll(down)) {
      standInsUntilMillis = now + RETURN_MILLIS;
    }
    absent = down;
    noteStandIns(metadata, now);
    recentFills.headMap(now - MEASURED_WITHIN_MILLIS).clear();
    recentFills.put(now, lastingFill(metadata));
    // A member that returns with an old disk has yet to purge even the cuts that count as purged.
    int last =
        metadata.jobs().stream()
            .filter(FreedSpace::makesRoom)
            .mapToInt(JobRecord::number)
            .reduce(metadata.lastPurgedCut(), Math::max);
    if (metadata.memberIds().stream()
        .anyMatch(node -> !liveness.isDown(node) && !liveness.hasPurged(node, last))) {
      lastUnpurgedMillis = nowMillis.getAsLong();
    }
  }

  Usage usage(ControllerState state) {
    ClusterMetadata metadata = state.metadata();
    observe(metadata);
    ForestProgress counted = state.savedProgress(metadata.serving());
    long saved = state.ledger().saved();
    return new Usage(
        state.ledger().watermark(),
        saved,
        counted.links() + saved - counted.fed(),
        // A merge's inputs outlive it for a moment, which is no reason to delete links.
        Collections.min(recentFills.values()),
        disks(metadata).stream().anyMatch(OwnUse::needsACut)
            // A disk that refuses a batch is full too, unless a cut has made room since.
            || (liveness.largeBatches().hasRefusedSince(lastUnpurgedMillis + MEASURED_WITHIN_MILLIS)
                && metadata.workers().stream().allMatch(node -> ownShare(node) == 1)),
        nowMillis.getAsLong() - lastUnpurgedMillis < MEASURED_WITHIN_MILLIS);
  }

  List<String> warnings(ClusterMetadata metadata) {
    List<Integer> full =
        metadata.workers().stream()
            .filter(node -> liveness.nodeReport(node).filter(it -> it.disk().full()).isPresent())
            .filter(node -> ownShare(node) < 1)
            .toList();
    return full.isEmpty()
            || metadata.policies().values().stream()
                .noneMatch(it -> it.policy() instanceof Policy.Aging)
        ? List.of()
        : List.of(
            "The nodes %s hold replicas in place of a member that went down or has no room for them. For six hours, aging drops no link because of those: bring that member back, remove it, or order a cut by hand."
                .formatted(full));
  }

  /**
   * A job takes room that it gives back, and aging's cut would have to wait for it anyway. So the
   * fill during a job counts only if links are being refused. Views never count: they can be built
   * again, and links cannot.
   */
  private double lastingFill(ClusterMetadata metadata) {
    List<OwnUse> disks = disks(metadata);
    return metadata.building() != null && disks.stream().noneMatch(OwnUse::needsACut)
        ? 0
        : disks.stream().mapToDouble(OwnUse::fill).max().orElse(0);
  }

  /** A disk without its views, its stand-in replicas, and the new files of other programs. */
  private record OwnUse(double fill, boolean needsACut) {
    static OwnUse of(NodeReport.Disk disk, long foreignBytes, double ownShare) {
      return new OwnUse(
          ownShare * (disk.fill() - disk.viewFill() - (foreignBytes > 0 ? disk.lostFill() : 0)),
          ownShare == 1 && disk.full() && !disk.isFullOnlyWith(disk.viewBytes() + foreignBytes));
    }
  }

  /** The part of a node's replicas that it would also have if no member were away. */
  private double ownShare(int node) {
    StandIn standIn = standIns.get(node);
    return standIn == null ? 1 : standIn.leastOwnShare();
  }

  private void noteStandIns(ClusterMetadata metadata, long now) {
    if (now >= standInsUntilMillis) {
      standIns.clear();
      return;
    }
    for (int node : metadata.memberIds()) {
      double share = PlacedShare.of(liveness, metadata, node);
      if (share < 1) {
        standIns.put(node, new StandIn(Math.min(share, ownShare(node)), now));
      }
    }
    standIns.values().removeIf(it -> now - it.seenMillis() >= DELETED_WITHIN_MILLIS);
  }

  /** No cut makes room on a node that has been drained. */
  private List<OwnUse> disks(ClusterMetadata metadata) {
    var foreign = new ForeignFiles(liveness, metadata);
    return metadata.memberIds().stream()
        .filter(
            node ->
                metadata.isWorker(node)
                    || metadata.shards().stream().anyMatch(shard -> shard.holders().contains(node)))
        .flatMap(
            node ->
                liveness.nodeReport(node).stream()
                    .map(it -> OwnUse.of(it.disk(), foreign.bytesOn(node), ownShare(node))))
        .toList();
  }
}
