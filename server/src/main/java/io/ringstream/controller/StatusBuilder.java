package io.ringstream.controller;

import io.ringstream.api.Restore;
import io.ringstream.api.SenderFact;
import io.ringstream.api.Status;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.ControllerMessages;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.reconcile.GapAcceptance;
import io.ringstream.controller.reconcile.SlowNodeDetector;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.DiskRoom;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.PausedForests;
import io.ringstream.forest.ForestTotals;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestFlaw;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.config.SecurityConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the cluster status that operators see. It has no side effects. */
record StatusBuilder(
    ControllerState state,
    NodeLiveness liveness,
    HeadReportTracker ringProgress,
    IngestCredits throttle,
    SecurityConfig security) {
  private static final double WARN_AT_DISK_FILL = 0.8;

  Status describe(int leader, ControllerMessages.GetStatus asker, List<String> watchWarnings) {
    ClusterMetadata metadata = state.metadata();
    List<Status.Node> nodes = metadata.membership().members().stream().map(this::node).toList();
    List<Status.Shard> shards =
        IntStream.range(0, metadata.placements().shards().size()).mapToObj(this::shard).toList();
    List<Status.Generation> generations =
        metadata.forests().mainGenerations().stream().map(this::generation).toList();
    boolean whole =
        metadata.membership().member(asker.node()).isPresent()
            && liveness
                .nodeReport(asker.node())
                .filter(nodeReport -> nodeReport.incarnation() == asker.incarnation())
                .isPresent()
            && nodes.stream().allMatch(Status.Node::caughtUp)
            && metadata.membership().stopping().isEmpty()
            && metadata.placements().groups().stream()
                .allMatch(
                    group ->
                        metadata.placements().placement(group).isAtRest()
                            && metadata.placements().placement(group).target().size()
                                >= metadata.membership().wantedReplicas(group)
                            && liveness.leaderOf(metadata, group).isPresent())
            && generations.getFirst().state() != Status.RingState.RECOVERING
            && restoreWarning().isEmpty()
            && !liveness.hasShortShard()
            && shards.stream().allMatch(shard -> shard.copies() == shard.members().size())
            && hasAllReplicas(metadata.forests().serving());
    long saved = state.ledger().saved();
    var recovery =
        new RecoveryWarnings(state, liveness, DiskRoom.of(liveness, state, ringProgress));
    Map<String, String> policies = policyWarnings();
    var zones = new ZoneWarnings(metadata, liveness);
    return new Status(
        whole,
        zones.isSpread(),
        asker.node(),
        leader,
        state.ledger().watermark(),
        saved - state.ledger().emptyBatches(),
        Math.max(0, saved - reached(metadata.forests().serving()).fed()),
        throttle.credit() == 0,
        Stream.of(
                membership(asker.node()),
                restoreWarning()
                    .map(List::of)
                    .orElseGet(() -> ringWarnings(generations.getFirst(), recovery)),
                List.copyOf(policies.values()),
                nodeWarnings(nodes, recovery),
                slowWarnings(),
                siteWarnings(),
                zones.all(),
                recovery.all(),
                ProducerWarnings.of(metadata, liveness),
                IndexWarnings.of(metadata, liveness),
                watchWarnings)
            .flatMap(List::stream)
            .toList(),
        nodes,
        shards,
        generations,
        List.copyOf(policies.keySet()),
        List.of());
  }

  private Status.Node node(NodeAddress member) {
    ClusterMetadata metadata = state.metadata();
    int id = member.id();
    // A cut is declared purged once every member has purged it, so only an older disk lags here.
    boolean caughtUp =
        liveness.isReady(id)
            && liveness.hasPurged(id, metadata.jobs().lastPurgedCut())
            && liveness.archives().isComplete(id)
            && metadata.placements().groups().stream()
                .allMatch(
                    group ->
                        !metadata.placements().placement(group).target().contains(id)
                            || liveness.hasCompleteReplica(id, group));
    return new Status.Node(
        id,
        security.url(member),
        metadata.membership().zones().byNode().get(id),
        liveness.isRunning(id),
        caughtUp,
        metadata.placements().control().target().contains(id),
        liveness.lastNodeReport(id).map(nodeReport -> nodeReport.disk().fill()).orElse(0.0),
        metadata.membership().isSlow(id),
        metadata.membership().slow().stream()
            .filter(slow -> slow.node() == id)
            .map(slow -> slow.cause().name().toLowerCase(Locale.ROOT))
            .findFirst()
            .orElse(metadata.membership().stopping().contains(id) ? Status.Node.STOPPING : null),
        liveness.nodeReport(id).map(NodeReport::delays).orElse(Status.Delays.NONE));
  }

  private Status.Shard shard(int shard) {
    List<Integer> members = state.metadata().placements().placement(shard).target();
    int replicas =
        (int)
            members.stream()
                .filter(node -> liveness.isFullCopy(state.metadata(), shard, node))
                .count();
    return new Status.Shard(
        shard, members, liveness.leaderOf(state.metadata(), shard).orElse(null), replicas);
  }

  private Status.Generation generation(ForestGeneration generation) {
    RingCheckpoint reached = reached(generation);
    List<Status.Stage> stages =
        generation.ring().stageNumbers().mapToObj(i -> stage(generation, reached, i)).toList();
    boolean serving = generation.id() == state.metadata().forests().serving().id();
    boolean running =
        ringProgress.progress(generation).isPresent()
            && (!serving
                || ringProgress.wasBuiltForAJob(generation)
                || ringProgress.stoodAt(generation) >= generation.floor());
    return new Status.Generation(
        generation.id(),
        serving,
        generation.ringEpoch(),
        running || generation.directory().awaitsBase()
            ? Status.RingState.RUNNING
            : Status.RingState.RECOVERING,
        Math.max(0, Math.max(ringProgress.stoodAt(generation), generation.base().watermark())),
        generation.isLaidOut() ? generation.head() : null,
        stages,
        Optional.ofNullable(generation.ring().homes())
            .map(HomeAssignment::nodesByPartition)
            .orElse(List.of()),
        directory(generation, reached));
  }

  private Status.Stage stage(ForestGeneration generation, RingCheckpoint reached, int index) {
    StageAssignment assignment = generation.ring().assignment(index);
    boolean isReported = index >= reached.firstStage() && index < reached.endStage();
    return new Status.Stage(
        index,
        assignment.host(),
        List.of(),
        index + 1 < generation.ring().endStage(),
        isReported ? reached.stages().get(index - reached.firstStage()).blocks() : 0,
        liveness.lastNodeReport(assignment.host()).map(NodeReport::stageCapacity).orElse(0));
  }

  private Status.Directory directory(ForestGeneration generation, RingCheckpoint reached) {
    DirectoryAssignment directory = generation.directory();

    int missing = 0;
    for (int partition = 0; partition < directory.partitions().size(); partition++) {
      for (int node : directory.target(partition)) {

        missing += liveness.isCurrent(node, generation, partition) ? 0 : 1;
      }
    }
    ForestTotals retired =
        reached.startingAt(Math.min(directory.retired(), reached.endStage())).retired();
    return new Status.Directory(
        directory.retired(),
        retired.entities(),
        reached.totals().entities() - retired.entities(),
        liveness.bytesOf(generation),
        directory.partitions().size(),
        missing);
  }

  private RingCheckpoint reached(ForestGeneration generation) {
    return ringProgress.progress(generation).orElse(state.checkpoint(generation));
  }

  private boolean hasAllReplicas(ForestGeneration generation) {
    int replicas =
        Math.min(ClusterMetadata.REPLICAS, state.metadata().membership().workers().size());
    return liveness.hasAllReplicas(generation)
        && generation.directory().partitions().stream().allMatch(nodes -> nodes.size() >= replicas);
  }

  private List<String> siteWarnings() {
    return state.metadata().access().tokens().tokens().stream()
        .filter(Token::awaitsSite)
        .map(token -> SenderFact.SITE.howToState(token.name()))
        .toList();
  }

  private Optional<String> restoreWarning() {
    return Optional.ofNullable(state.metadata().restore())
        .filter(restore -> restore.state() != Restore.State.DONE)
        .map(restore -> restore.warning() + (restore.lacksLinks() ? lackOfRoom() : ""));
  }

  private String lackOfRoom() {
    return Optional.ofNullable(state.metadata().forests().building())
        .flatMap(new PausedForests(liveness)::blockingNode)
        .map(
            " Its forest waits for room on node %d, and no cut can make any before the restore has ended: give the disks more room, or restore into a larger cluster."
                ::formatted)
        .orElse("");
  }

  private List<String> ringWarnings(Status.Generation ring, RecoveryWarnings recovery) {
    var warnings = new ArrayList<String>();
    String saving = recovery.takesLinks() ? " Links are still saved." : "";
    ForestGeneration serving = state.metadata().forests().serving();
    if (serving.flaw() == ForestFlaw.CONTRADICTED_ITSELF) {
      return List.of(
          "The forest contradicted itself, so earlier answers may have been wrong. It is being built again from the links, and questions wait for it."
              + saving);
    }
    if (GapAcceptance.isRebuilding(state.metadata())) {
      return List.of(
          "The forest is being built again without the links that were given up, and questions wait for it."
              + saving);
    }
    if (serving.wasDiscarded()) {
      return List.of(
          "The upgrade is building the forest again from the links, and questions wait for it."
              + saving);
    }
    if (state.metadata().featureLevel() == FeatureLevels.THIRD
        && ringProgress.progress(serving).filter(it -> !it.totals().arePossible()).isPresent()) {
      warnings.add(
          "The forest contradicts itself, so questions are refused. Finish the upgrade and finalize it, which builds the forest again.");
    }
    if (serving.isOfEarlierRelease() && !ringProgress.isStuck(serving)) {
      warnings.add(
          "Version 0.4.0 may have left wrong groups in the forest, which answers until a new one has been built from the links."
              + (state.metadata().forests().building() == null
                  ? " That waits for room on the disks, and is tried again every half hour. A cut of \"false\" tries it at once."
                  : " That needs nothing from you."));
    } else if (state.metadata().isReplacingForest() && state.metadata().hasOutgrown(serving)) {
      warnings.add(
          "A new forest is being built, to spread it over the added nodes. That needs nothing from you.");
    } else if (state.metadata().isReplacingForest() && !state.metadata().isFolding()) {
      warnings.add(
          "Part of the forest is damaged or out of reach, so it is being built again from the links."
              + saving
              + " Answers are back sooner if the nodes that are down return.");
    }
    if (new PausedForests(liveness).isServingStuck(state.metadata())) {
      warnings.add(
          "The forest does not fit on the disks, so fresh answers wait: give the disks more room, or order a cut that keeps far fewer entities.");
    } else if (ring.state() == Status.RingState.RECOVERING) {
      warnings.add("The ring is recovering." + saving + recovery.outlookForAnswers());
    }
    return warnings;
  }

  /** The warning of each policy that deletes nothing until it is set again, by its id. */
  private Map<String, String> policyWarnings() {
    ClusterMetadata metadata = state.metadata();
    var warnings = new TreeMap<String, String>();
    for (var policy : metadata.retention().policies().entrySet()) {
      String id = policy.getKey();
      if (policy.getValue().paused()) {
        warnings.put(
            id,
            "The policy %s came from a backup, and is paused. Look at it with \"ringstream policy list\", and then set it again or remove it."
                .formatted(id));
      } else if (policy.getValue().mustBeSetAgain()) {
        warnings.put(
            id,
            "The policy %s deletes nothing until it is set again, because aging now goes by a quota of links for each token, and never by the disks. Once the upgrade is finalized, this suggests a quota: ringstream policy aging %1$s --min-age TIME. Then run it with --max-links, and any --except-tag that the policy has."
                .formatted(id));
      } else if (policy.getValue().hasGivenUp(metadata.jobs().cutsOfPolicy(id))) {
        warnings.put(
            id,
            "The policy %s has given up, since its last cuts all failed: order a cut by hand, and then remove it and set it again."
                .formatted(id));
      }
    }
    return warnings;
  }

  private List<String> nodeWarnings(List<Status.Node> nodes, RecoveryWarnings recovery) {
    var warnings = new ArrayList<String>();
    for (Status.Node node : nodes) {
      if (liveness.isDown(node.id())) {
        warnings.add(
            "Node "
                + node.id()
                + " is down: start it again."
                + (recovery.canReplace(node.id())
                    ? " If it stays away, its replicas are made elsewhere."
                    : ""));
      } else if (liveness
          .nodeReport(node.id())
          .filter(nodeReport -> nodeReport.disk().full())
          .isPresent()) {
        warnings.add(
            "The disk of node "
                + node.id()
                + " is full, so its shards take no links: order a cut, or free some space.");
      } else if (node.diskFill() >= WARN_AT_DISK_FILL) {
        warnings.add(
            "The disk of node "
                + node.id()
                + " is "
                + percent(node.diskFill())
                + " full: order a cut, or free some space.");
      }
    }
    return warnings;
  }

  private List<String> slowWarnings() {
    return state.metadata().membership().slow().stream()
        .filter(slow -> !liveness.isDown(slow.node()))
        .map(slow -> SlowNodeDetector.describe(state.metadata(), liveness, slow))
        .toList();
  }

  private List<String> membership(int asker) {
    ClusterMetadata metadata = state.metadata();
    var warnings = new ArrayList<String>();
    if (metadata.membership().removed().contains(asker)) {
      warnings.add(metadata.membership().whyOutside(asker));
    }
    for (NodeAddress node : liveness.announced()) {
      if (metadata.membership().member(node.id()).isEmpty()
          && !metadata.membership().removed().contains(node.id())) {
        warnings.add(metadata.membership().whyOutside(node.id()));
      } else if (metadata.membership().hasMoved(node)) {
        warnings.add(
            "Node %d now listens at %s: accept that with \"ringstream nodes add %d\"."
                .formatted(node.id(), node.address(), node.id()));
      }
    }
    return warnings;
  }

  private static String percent(double share) {
    return Math.round(100 * share) + "%";
  }
}
