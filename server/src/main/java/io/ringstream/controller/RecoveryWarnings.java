package io.ringstream.controller;

import io.ringstream.controller.reconcile.GapAcceptance;
import io.ringstream.controller.reconcile.ShardQuorumRecovery;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.DiskRoom;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.StallTracker.Kind;
import io.ringstream.controller.state.StallTracker.Work;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ReplicaRoom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The status's warnings about what does not mend itself: shards without a leader, replicas that
 * wait for room or do not catch up, and purges that stand still. It has no side effects.
 */
record RecoveryWarnings(ControllerState state, NodeLiveness liveness, DiskRoom room) {
  List<String> all() {
    var warnings = new ArrayList<String>();
    liveness
        .shardsThatLostLinks()
        .forEach(
            shard ->
                warnings.add(
                    new GapAcceptance(liveness)
                        .offer(state, shard)
                        .orElse(
                            "Shard %d has lost acknowledged links on all its replicas, and takes no more: bring back one of its disks, or restore a backup."
                                .formatted(shard))));
    shards().forEach(shard -> offerOfHole(shard).ifPresent(warnings::add));
    shards().forEach(shard -> whyLeaderless(shard).ifPresent(warnings::add));
    for (int node : metadata().membership().memberIds()) {
      if (liveness.isDown(node) || metadata().membership().draining().contains(node)) {
        whatLacksRoom(node).ifPresent(warnings::add);
      }
      if (room.isAllPromised(node)) {
        warnings.add(
            "The free space of node %d is needed for copies under way and for links that the ring has yet to take in, so batches wait. If that lasts, order a cut or free some space."
                .formatted(node));
      }
      whatDoesNotCatchUp(node).ifPresent(warnings::add);
      whatGoesOnWithout(node).ifPresent(warnings::add);
    }
    room.whoseLossLeavesTooLittle()
        .map(
            "If node %d were lost, its replicas would fill the other disks beyond four fifths, or would have to wait for room: order a cut, free some space or add a node."
                ::formatted)
        .ifPresent(warnings::add);
    whoHasTooManyReplicas().ifPresent(warnings::add);
    purgeWarning().ifPresent(warnings::add);
    List<String> spent = liveness.tokenShares().spent(room.lastRoom(), metadata());
    if (!spent.isEmpty()) {
      warnings.add(
          "These tokens have had their share of the disks' last room, and are refused so that the others can go on: %s. Order a cut or add space. If one is flooding, revoke it."
              .formatted(String.join(", ", spent)));
    }

    liveness
        .largeBatches()
        .latelyRefused()
        .ifPresent(
            links ->
                warnings.add(
                    "A batch of %d links is refused, because the disks might have no room for it and its forest: send smaller batches, order a cut or free some space."
                        .formatted(links)));
    return warnings;
  }

  /** Whether every shard takes links now, or will as soon as a usual election has ended. */
  boolean takesLinks() {
    return !isAShardStuck()
        && shards().noneMatch(room::isFull)
        && metadata().membership().memberIds().stream().noneMatch(room::isAllPromised);
  }

  String outlookForAnswers() {
    if (isAShardStuck()) {
      return " Answers may wait until every shard has a leader.";
    }
    return shards().anyMatch(shard -> offerOfHole(shard).isPresent())
        ? " Answers may wait until the lost links are back or given up."
        : " Answers will be back by themselves.";
  }

  private Optional<String> offerOfHole(int shard) {
    return new GapAcceptance(liveness).offerOfHole(state, shard);
  }

  boolean isAShardStuck() {
    return liveness.hasShortShard() || shards().anyMatch(shard -> whyLeaderless(shard).isPresent());
  }

  /** Whether the cluster could make the replicas of a lost node elsewhere, as things stand. */
  boolean canReplace(int node) {
    return metadata().membership().workers().stream()
                .filter(worker -> !liveness.isDown(worker))
                .count()
            >= ClusterMetadata.REPLICAS
        && whatLacksRoom(node).isEmpty()
        && shardsOf(node)
            .noneMatch(
                shard ->
                    fitsNowhere(
                        metadata().placements().placement(shard).target(),
                        new ReplicaRoom(metadata())::takesAnother))
        && shardsOf(node).allMatch(shard -> whyLeaderless(shard).isEmpty());
  }

  private Optional<String> whyLeaderless(int shard) {
    List<Integer> members = metadata().placements().placement(shard).target();
    if (ShardQuorumRecovery.lacksAcknowledged(liveness, state, shard)) {
      return Optional.of(
          "Shard %d takes no links, because the disks of its running nodes lack some that were acknowledged: bring back nodes %s, each with its latest disk. If a disk is gone for good, start its id with an empty folder."
              .formatted(shard, members));
    }
    if (liveness.leaderOf(metadata(), shard).isPresent()) {
      return Optional.empty();
    }
    if (2 * members.stream().filter(liveness::isDown).count() >= members.size()) {
      return Optional.of(
          "Shard %d has lost its majority and takes no links: bring back nodes %s."
                  .formatted(shard, members.stream().filter(liveness::isDown).toList())
              + (members.stream().anyMatch(liveness::isUp)
                  ? " If they are gone for good, start one of their ids with an empty folder."
                  : ""));
    }
    if (!liveness.stalls().stalled(Kind.ELECTION).contains(new Work(Kind.ELECTION, -1, shard))
        || new GapAcceptance(liveness).offer(state, shard).isPresent()) {
      return Optional.empty();
    }
    List<Integer> holders = metadata().placements().placement(shard).holders();
    return Optional.of(
        "Shard %d has no leader and takes no links: ".formatted(shard) + wayToALeader(holders));
  }

  /** A follower without room for what it has missed is in no majority, however it is trusted. */
  private String wayToALeader(List<Integer> holders) {
    List<Integer> down = holders.stream().filter(liveness::isDown).toList();
    if (down.isEmpty()) {
      return "if that lasts, check the network between nodes %s, and their logs."
          .formatted(holders);
    }
    List<Integer> full =
        holders.stream()
            .filter(node -> liveness.nodeReport(node).filter(it -> it.disk().full()).isPresent())
            .toList();
    return full.isEmpty()
        ? "bring back nodes %s. If they are gone for good, see the trust-disk setting for nodes %s."
            .formatted(down, holders.stream().filter(liveness::isUp).toList())
        : "bring back nodes %s, or free some space on nodes %s.".formatted(down, full);
  }

  private Optional<String> whoHasTooManyReplicas() {
    var memory = new ReplicaRoom(metadata());
    List<Integer> full =
        metadata().membership().workers().stream()
            .filter(node -> !memory.takesAnother(node))
            .toList();
    return full.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "The nodes %s each hold %d shard replicas or more, and are given no others, so repairs, drains and moves between zones may wait: add nodes, in their zones if they have any."
                .formatted(full, ReplicaRoom.MAX_PER_NODE));
  }

  private Optional<String> whatLacksRoom(int leaver) {
    List<Integer> shards =
        shardsOf(leaver)
            .filter(
                shard ->
                    fitsNowhere(
                        metadata().placements().placement(shard).target(),
                        node -> room.fitsShard(node, shard)))
            .boxed()
            .toList();
    ForestGeneration serving = metadata().forests().serving();
    boolean forest =
        IntStream.range(0, serving.directory().partitions().size())
            .filter(partition -> serving.directory().target(partition).contains(leaver))
            .anyMatch(
                partition ->
                    fitsNowhere(
                        serving.directory().target(partition),
                        node -> room.fitsPartition(node, serving, partition)));
    return shards.isEmpty() && !forest
        ? Optional.empty()
        : Optional.of(
            "No other disk has room for node %d's replicas of %s, so they are not made elsewhere: order a cut, free some space or add a node."
                .formatted(leaver, shards.isEmpty() ? "the forest" : "shards " + shards));
  }

  private boolean fitsNowhere(List<Integer> holders, IntPredicate fits) {
    List<Integer> candidates =
        metadata().membership().workers().stream()
            .filter(node -> liveness.isUp(node) && !holders.contains(node))
            .toList();
    return !candidates.isEmpty() && candidates.stream().noneMatch(fits::test);
  }

  private Optional<String> whatDoesNotCatchUp(int node) {
    var replicas = new ArrayList<String>();
    for (Work work : liveness.stalls().stalled(Kind.CATCH_UP)) {
      if (work.node() == node && !liveness.hasCompleteReplica(node, work.subject())) {
        boolean isController = work.subject() == ClusterMetadata.CONTROLLER_GROUP;
        replicas.add(isController ? "the controller" : "shard " + work.subject());
      }
    }
    if (liveness.stalls().stalled(Kind.PARTITION_COPY).stream()
        .anyMatch(work -> work.node() == node)) {
      replicas.add("the forest");
    }
    if (liveness
        .stalls()
        .stalled(Kind.ARCHIVE_COPY)
        .contains(new Work(Kind.ARCHIVE_COPY, node, -1))) {
      replicas.add("the past jobs and the audit log");
    }
    return liveness
        .nodeReport(node)
        .filter(_ -> !replicas.isEmpty())
        .map(
            report ->
                "Node %d does not catch up with %s: %s."
                    .formatted(
                        node,
                        String.join(", ", replicas),
                        report.disk().full()
                            ? "it waits for room on its disk"
                            : "see its log, and check its network"));
  }

  private Optional<String> whatGoesOnWithout(int node) {
    List<Integer> shards =
        shardsOf(node)
            .filter(shard -> liveness.lagging().of(shard).contains(node))
            .boxed()
            .toList();
    return shards.isEmpty() || liveness.isDown(node)
        ? Optional.empty()
        : Optional.of(
            "Shards %s acknowledge links without waiting for node %d, which lags, so their newest links are on two disks only. If that lasts, check its disk and its network."
                .formatted(shards, node));
  }

  private Optional<String> purgeWarning() {
    String nodes =
        liveness.stalls().stalled(Kind.PURGE).stream()
            .map(work -> work.node() + (liveness.isDown(work.node()) ? " (down)" : ""))
            .collect(Collectors.joining(", "));
    return nodes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Links that a cut dropped are still on disk, because the purge makes no progress on nodes %s: bring back or remove those that are down, and see the logs of the others."
                .formatted(nodes));
  }

  private IntStream shardsOf(int node) {
    return shards()
        .filter(shard -> metadata().placements().placement(shard).target().contains(node));
  }

  private IntStream shards() {
    return IntStream.range(0, metadata().placements().shards().size());
  }

  private ClusterMetadata metadata() {
    return state.metadata();
  }
}
