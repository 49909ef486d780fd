package io.ringstream.controller.reconcile;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.protocol.ShardCountMessages.AcceptGap;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.view.ViewReconciler;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.ShardGap;
import io.ringstream.metadata.ShardGaps;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.MemberElectionState;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a shard go on without acknowledged links that none of its members has, if an admin says so.
 *
 * <p>One round begins a new epoch of the shard, and gives up every forest. The epoch's first leader
 * leaves the lost positions vacant, as a cut would. The gap is <i>open</i> until the controller has
 * committed that leader's first report. Until then a disk that returns can still bring the links
 * back, so nothing is built from them.
 *
 * <p>A {@linkplain ShardGap#hole hole} begins no epoch, and is final at once.
 */
public record GapAcceptance(NodeLiveness liveness) {
  private static final Logger LOG = LoggerFactory.getLogger(GapAcceptance.class);

  /** Fewer disks cannot have lost an entry that a majority had. */
  private static final int LOST_DISKS = 2;

  public static boolean isOpen(NextControllerState pendingState, int shard) {
    return pendingState
        .metadata()
        .placements()
        .placement(shard)
        .epoch()
        .openGap(pendingState.acknowledged(shard).orElse(LogEntryId.NONE))
        .isPresent();
  }

  public static boolean isAnyOpen(NextControllerState pendingState) {
    return IntStream.range(0, pendingState.metadata().placements().shards().size())
        .anyMatch(shard -> isOpen(pendingState, shard));
  }

  /** What the status says of a shard that has lost links, if an admin could accept that now. */
  public Optional<String> offer(ControllerState state, int shard) {
    return find(new NextControllerState(state), shard)
        .filter(_ -> whyNotAtAll(state.metadata()).isEmpty())
        .map(
            gap ->
                ("Shard %d has lost acknowledged links on all its replicas, and takes no more: up to %d of its %d positions are missing."
                        + " Bring back one of its latest disks. If they are gone for good, give those links up with \"ringstream shards accept-gap %d %s\".")
                    .formatted(shard, gap.to() - gap.from(), gap.to(), shard, gap.name()));
  }

  /** The same for a shard that goes on, and whose replicas all lack the same older links. */
  public Optional<String> offerOfHole(ControllerState state, int shard) {
    ClusterMetadata metadata = state.metadata();
    return findHole(metadata, shard, 0)
        .filter(_ -> whyNotAtAll(metadata).isEmpty())
        .map(
            hole ->
                ("Shard %d has lost links on all its replicas, and whatever needs them waits: up to %d of its %d positions are missing."
                        + " Bring back a disk that has them. If they are gone for good, give those links up with \"ringstream shards accept-gap %d %s\".")
                    .formatted(
                        shard,
                        hole.to() - hole.from(),
                        Math.max(hole.to(), state.ledger().positions()[shard]),
                        shard,
                        hole.name()));
  }

  public void accept(NextControllerState pendingState, AcceptGap request) {
    ClusterMetadata metadata = pendingState.metadata();
    int shard = request.shard();
    if (shard >= metadata.placements().shards().size()) {
      throw Refusal.notFound("shard " + shard);
    }
    ReplicaPlacement placement = metadata.placements().placement(shard);
    if (placement.epoch().gaps().stream().anyMatch(gap -> gap.name().equals(request.gap()))) {
      return;
    }
    ShardGap gap = requireGap(pendingState, request);
    pendingState.nextWatermark();
    pendingState.thawRings();
    pendingState.revise(
        metadata
            .withDiscardedForest()
            .withPlacement(shard, placement.in(placement.epoch().after(gap))));
    ViewReconciler.discardAll(pendingState);
    String loss =
        "up to %d positions, from %d to %d, at watermark %d"
            .formatted(gap.to() - gap.from(), gap.from(), gap.to(), gap.watermark());
    pendingState
        .audit()
        .record(request.author().name(), "shard.gap-accepted", Integer.toString(shard), loss);
    LOG.warn(
        "Shard {} goes on in epoch {} without {}",
        shard,
        placement.epoch().after(gap).number(),
        loss);
  }

  /** Whether the main forest is being built again because a gap was accepted. */
  public static boolean isRebuilding(ClusterMetadata metadata) {
    return metadata.forests().serving().wasDiscarded() && !ShardGaps.in(metadata).isEmpty();
  }

  /** Empty unless every holder is up, has no leader, and lacks what was acknowledged. */
  Optional<ShardGap> find(NextControllerState pendingState, int shard) {
    ReplicaPlacement placement = pendingState.metadata().placements().placement(shard);
    List<Integer> holders = placement.holders();
    List<MemberElectionState> members =
        ShardQuorumRecovery.candidacies(liveness, placement, shard, holders);
    if (members.size() < holders.size()
        || members.stream().filter(MemberElectionState::isShort).count()
            < Math.min(LOST_DISKS, holders.size())) {
      return Optional.empty();
    }
    LogEntryId kept = ShardQuorumRecovery.lastEntries(members).getLast();
    long to = pendingState.positions()[shard];
    return pendingState
        .acknowledged(shard)
        .filter(acknowledged -> !kept.isAtLeast(placement.epoch().floorAt(acknowledged)))
        .map(
            _ ->
                new ShardGap(
                    shard,
                    placement.epoch().number() + 1,
                    Math.min(to, appliedPositions(holders, shard, kept)),
                    to,
                    kept,
                    pendingState.watermark() + 1,
                    pendingState
                        .startOfTermAfter(shard, kept.term())
                        .filter(_ -> pendingState.metadata().featureLevel() >= FeatureLevels.FOURTH)
                        .orElse(null)));
  }

  /** Empty unless every holder is up, and all that stay are stuck at the same position. */
  private Optional<ShardGap> findHole(ClusterMetadata metadata, int shard, long watermark) {
    ReplicaPlacement placement = metadata.placements().placement(shard);
    List<NodeReport.MissingLinks> missing =
        placement.target().stream()
            .flatMap(
                node ->
                    liveness.replica(node, shard).map(NodeReport.ReplicaStatus::stuckOn).stream())
            .toList();
    if (missing.size() < placement.target().size()
        || missing.stream().map(NodeReport.MissingLinks::from).distinct().count() != 1
        || !placement.holders().stream().allMatch(liveness::isUp)) {
      return Optional.empty();
    }
    long from = missing.getFirst().from();
    long to = missing.stream().mapToLong(NodeReport.MissingLinks::to).min().orElseThrow();
    return Optional.of(ShardGap.hole(shard, from, to, watermark));
  }

  /** The least among the replicas that could be elected. */
  private long appliedPositions(List<Integer> holders, int shard, LogEntryId kept) {
    return holders.stream()
        .filter(
            node ->
                liveness
                    .replica(node, shard)
                    .map(NodeReport.ReplicaStatus::candidacy)
                    .filter(member -> member.lastEntry().equals(kept))
                    .isPresent())
        .flatMap(node -> liveness.nodeReport(node).stream())
        .mapToLong(report -> report.disk().sizeOf(shard).positions())
        .min()
        .orElse(0);
  }

  private ShardGap requireGap(NextControllerState pendingState, AcceptGap request) {
    ClusterMetadata metadata = pendingState.metadata();
    int shard = request.shard();
    Optional<String> obstacle = whyNotAtAll(metadata);
    if (obstacle.isPresent()) {
      throw refusal(obstacle.get());
    }
    if (!liveness.hasHeardFromAll(metadata)) {
      throw Refusal.unavailable("The controller has yet to hear from all nodes. Send it again.");
    }
    List<Integer> away =
        metadata.placements().placement(shard).holders().stream()
            .filter(node -> !liveness.isUp(node))
            .toList();
    if (!away.isEmpty()) {
      throw refusal(
          "The nodes %s are away, and may have the links of shard %d: bring them back. If their disks are gone for good, start their ids with empty folders."
              .formatted(away, shard));
    }
    ShardGap gap =
        find(pendingState, shard)
            .or(() -> findHole(metadata, shard, pendingState.watermark() + 1))
            .orElseThrow(() -> refusal("Shard %d has no gap to accept.".formatted(shard)));
    if (!gap.name().equals(request.gap())) {
      throw refusal(
          "Shard %d has another gap than the one that was named: see the status.".formatted(shard));
    }
    return gap;
  }

  private static Optional<String> whyNotAtAll(ClusterMetadata metadata) {
    if (metadata.featureLevel() < FeatureLevels.THIRD
        || !metadata.inheritance().migration().areLinksFinal()) {
      return Optional.of("No gap can be accepted until the upgrade is finalized.");
    }
    return Optional.ofNullable(metadata.restore())
        .filter(restore -> restore.lacksLinks())
        .map(_ -> "No gap can be accepted during a restore: restore into a new cluster.");
  }

  private static Refusal refusal(String why) {
    return new Refusal(Code.CONFLICT, why + " Nothing was changed.");
  }
}
