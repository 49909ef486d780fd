package io.ringstream.control;

import io.ringstream.api.Status;
import io.ringstream.config.Member;
import io.ringstream.config.Security;
import io.ringstream.forest.ForestTotals;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.DirectoryLayout;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Post;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes the cluster to an operator. Touches nothing. */
record Overview(
    ControlState state, Roster roster, RingWatch watch, Throttle throttle, Security security) {
  private static final double WARN_AT_DISK_FILL = 0.8;

  Status describe(int leader, ControlMessages.AskStatus asker, List<String> watchWarnings) {
    Plan plan = state.plan();
    List<Status.Node> nodes = plan.members().stream().map(this::node).toList();
    List<Status.Shard> shards =
        IntStream.range(0, plan.shards().size()).mapToObj(this::shard).toList();
    List<Status.Generation> generations =
        plan.generations().stream().map(this::generation).toList();
    boolean whole =
        plan.member(asker.node()).isPresent()
            && roster
                .vitals(asker.node())
                .filter(vitals -> vitals.incarnation() == asker.incarnation())
                .isPresent()
            && nodes.stream().allMatch(Status.Node::caughtUp)
            && plan.groups().stream()
                .allMatch(
                    group ->
                        plan.placement(group).isAtRest()
                            && roster.leaderOf(plan, group).isPresent())
            && plan.control().target().size() >= plan.wantedCopies(Plan.CONTROL_GROUP)
            && generations.getFirst().state() != Status.RingState.RECOVERING
            && !roster.hasShortShard()
            && hasAllCopies(plan.serving());
    long saved = state.ledger().saved();
    return new Status(
        whole,
        asker.node(),
        leader,
        state.ledger().watermark(),
        saved,
        Math.max(0, saved - reached(plan.serving()).fed()),
        throttle.credit() == 0,
        Stream.of(
                membership(asker.node()),
                ringWarnings(generations.getFirst()),
                policyWarnings(),
                nodeWarnings(nodes),
                slowWarnings(),
                shardWarnings(shards),
                watchWarnings)
            .flatMap(List::stream)
            .toList(),
        nodes,
        shards,
        generations);
  }

  private Status.Node node(Member member) {
    Plan plan = state.plan();
    int id = member.id();
    // A cut is declared purged once every member has purged it, so only an older disk lags here.
    boolean caughtUp =
        roster.isReady(id)
            && roster.hasPurged(id, plan.lastPurgedCut())
            && plan.groups().stream()
                .allMatch(
                    group ->
                        !plan.placement(group).target().contains(id)
                            || roster.hasCompleteCopy(id, group));
    return new Status.Node(
        id,
        security.url(member),
        roster.isRunning(id),
        caughtUp,
        plan.control().target().contains(id),
        roster.lastVitals(id).map(vitals -> vitals.disk().fill()).orElse(0.0),
        plan.isSlow(id),
        plan.slow().stream()
            .filter(slow -> slow.node() == id)
            .map(slow -> slow.cause().name().toLowerCase(Locale.ROOT))
            .findFirst()
            .orElse(null),
        roster.vitals(id).map(Vitals::delays).orElse(Status.Delays.NONE));
  }

  private Status.Shard shard(int shard) {
    List<Integer> members = state.plan().placement(shard).target();
    int copies = (int) members.stream().filter(node -> roster.hasCompleteCopy(node, shard)).count();
    return new Status.Shard(
        shard, members, roster.leaderOf(state.plan(), shard).orElse(null), copies);
  }

  private Status.Generation generation(Generation generation) {
    Checkpoint reached = reached(generation);
    List<Status.Stage> stages =
        generation.ring().stageNumbers().mapToObj(i -> stage(generation, reached, i)).toList();
    boolean serving = generation.id() == state.plan().serving().id();
    boolean running =
        watch.progress(generation).isPresent()
            && (!serving
                || watch.wasBuiltForAnOrder(generation)
                || watch.stoodAt(generation) >= generation.floor());
    return new Status.Generation(
        generation.id(),
        serving,
        generation.layout(),
        running ? Status.RingState.RUNNING : Status.RingState.RECOVERING,
        Math.max(0, Math.max(watch.stoodAt(generation), generation.base().watermark())),
        generation.isLaidOut() ? generation.head() : null,
        stages,
        directory(generation, reached));
  }

  private Status.Stage stage(Generation generation, Checkpoint reached, int index) {
    Post post = generation.ring().post(index);
    boolean isReported = index >= reached.firstStage() && index < reached.endStage();
    return new Status.Stage(
        index,
        post.host(),
        post.keepers(),
        index + 1 < generation.ring().endStage(),
        isReported ? reached.stages().get(index - reached.firstStage()).blocks() : 0,
        roster.lastVitals(post.host()).map(Vitals::stageCapacity).orElse(0));
  }

  private Status.Directory directory(Generation generation, Checkpoint reached) {
    DirectoryLayout directory = generation.directory();
    long bytes = 0;
    int missing = 0;
    for (int partition = 0; partition < directory.partitions().size(); partition++) {
      for (int node : directory.target(partition)) {
        bytes +=
            roster
                .partition(node, generation.id(), partition)
                .map(Vitals.Partition::bytes)
                .orElse(0L);
        missing += roster.isCurrent(node, generation, partition) ? 0 : 1;
      }
    }
    ForestTotals retired =
        reached.startingAt(Math.min(directory.retired(), reached.endStage())).retired();
    return new Status.Directory(
        directory.retired(),
        retired.entities(),
        reached.totals().entities() - retired.entities(),
        bytes,
        directory.partitions().size(),
        missing);
  }

  private Checkpoint reached(Generation generation) {
    return watch.progress(generation).orElse(state.checkpoint(generation));
  }

  private boolean hasAllCopies(Generation generation) {
    Checkpoint saved = state.checkpoint(generation);
    int copies = Math.min(Plan.COPIES, state.plan().workers().size());
    return roster.hasAllReplicas(generation)
        && generation.directory().partitions().stream().allMatch(nodes -> nodes.size() >= copies)
        && IntStream.range(generation.directory().retired(), generation.ring().endStage())
            .allMatch(
                stage -> {
                  List<Integer> holders = generation.ring().post(stage).holders();
                  return holders.size() >= copies
                      && holders.stream()
                          .allMatch(
                              node ->
                                  roster.keeps(
                                      node, generation.layoutId(), stage, saved.extent(stage)));
                });
  }

  private List<String> ringWarnings(Status.Generation ring) {
    var warnings = new ArrayList<String>();
    if (state.plan().isReplacingForest()) {
      warnings.add(
          "Part of the forest is damaged or out of reach, so it is being built again from the links. Links are still saved. Answers are back sooner if the nodes that are down return.");
    }
    if (ring.state() == Status.RingState.RECOVERING) {
      warnings.add(
          "The ring is recovering. Links are still saved, and answers will be back by themselves.");
    }
    return warnings;
  }

  private List<String> policyWarnings() {
    Plan plan = state.plan();
    return plan.policies().entrySet().stream()
        .filter(policy -> policy.getValue().hasGivenUp(plan.cutsOfPolicy(policy.getKey())))
        .map(
            policy ->
                "The policy "
                    + policy.getKey()
                    + " has given up, since its last cuts all failed: have it spare less, or add nodes and set it anew.")
        .toList();
  }

  private List<String> nodeWarnings(List<Status.Node> nodes) {
    var warnings = new ArrayList<String>();
    boolean hasNodeToSpare =
        state.plan().workers().stream().filter(node -> !roster.isDown(node)).count() >= Plan.COPIES;
    for (Status.Node node : nodes) {
      if (roster.isDown(node.id())) {
        warnings.add(
            "Node "
                + node.id()
                + " is down: start it again."
                + (hasNodeToSpare ? " If it stays away, its copies are made elsewhere." : ""));
      } else if (roster.vitals(node.id()).filter(vitals -> vitals.disk().full()).isPresent()) {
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
    return state.plan().slow().stream()
        .filter(slow -> !roster.isDown(slow.node()))
        .map(slow -> SlowNodes.describe(state.plan(), roster, slow))
        .toList();
  }

  private List<String> shardWarnings(List<Status.Shard> shards) {
    var warnings = new ArrayList<String>();
    roster
        .shardsThatLostLinks()
        .forEach(
            shard ->
                warnings.add(
                    "Shard "
                        + shard
                        + " has lost acknowledged links on all its copies, and takes no more: bring back one of its disks, or restore a backup."));
    for (Status.Shard shard : shards) {
      if (ShardRecovery.lacksAcknowledged(roster, state, shard.id())) {
        warnings.add(
            "Shard "
                + shard.id()
                + " takes no links, because the disks of its running nodes lack some that were acknowledged: bring back nodes "
                + shard.members()
                + ", each with its latest disk.");
      } else if (shard.leader() == null
          && 2 * shard.members().stream().filter(roster::isDown).count()
              >= shard.members().size()) {
        warnings.add(
            "Shard "
                + shard.id()
                + " has lost its majority and takes no links: bring back nodes "
                + shard.members()
                + ".");
      }
    }
    return warnings;
  }

  private List<String> membership(int asker) {
    Plan plan = state.plan();
    var warnings = new ArrayList<String>();
    if (plan.removed().contains(asker)) {
      warnings.add(plan.whyOutside(asker));
    }
    for (Member node : roster.announced()) {
      if (plan.member(node.id()).isEmpty() && !plan.removed().contains(node.id())) {
        warnings.add(plan.whyOutside(node.id()));
      } else if (plan.member(node.id()).filter(known -> !known.equals(node)).isPresent()) {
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
