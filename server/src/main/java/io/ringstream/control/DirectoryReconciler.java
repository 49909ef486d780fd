package io.ringstream.control;

import io.ringstream.plan.DirectoryLayout;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retires stages, and keeps three replicas of every partition of the directory, spread evenly. It
 * only names the replicas; each one fetches what it lacks by itself.
 */
final class DirectoryReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryReconciler.class);

  /** A generation keeps its number of partitions, so there are some to give to an added node. */
  private static final int PARTITIONS_PER_NODE = 2;

  private static final int MIN_PARTITIONS = 4;

  private final Roster roster;
  private final long replaceAfterMillis;

  DirectoryReconciler(Roster roster, Duration replaceAfter) {
    this.roster = roster;
    this.replaceAfterMillis = replaceAfter.toMillis();
  }

  /** The directory of a new generation. Some worker must be up. */
  DirectoryLayout initial(Plan plan) {
    List<Integer> up = plan.workers().stream().filter(roster::isUp).toList();
    List<List<Integer>> partitions =
        IntStream.range(0, Math.max(MIN_PARTITIONS, PARTITIONS_PER_NODE * plan.workers().size()))
            .mapToObj(partition -> initialReplicas(up, partition))
            .toList();
    return new DirectoryLayout(partitions, 0, 0);
  }

  DirectoryLayout reconcile(Plan plan, Generation generation) {
    DirectoryLayout directory = generation.directory();
    int retired = directory.sealed();
    for (int partition = 0; partition < directory.partitions().size(); partition++) {
      retired = Math.min(retired, storedStages(plan, generation, partition));
    }
    // A replica that is about to leave may be the only one with the stages that retire now.
    DirectoryLayout unmoved = directory.withRetired(retired);
    directory = unmoved;
    for (int partition = 0; partition < directory.partitions().size(); partition++) {
      List<Integer> replicas = repaired(plan, generation.with(directory), partition);
      if (!replicas.equals(directory.replicas(partition))) {
        directory = directory.withReplicas(partition, replicas);
      }
    }
    if (directory.equals(unmoved)
        && plan.workers().stream().allMatch(roster::isReady)
        && roster.hasAllReplicas(generation)) {
      directory = balanced(plan, generation.with(unmoved));
    }
    return directory;
  }

  /** Whether every partition has a living replica with all retired stages. */
  boolean isAvailable(Generation generation) {
    return IntStream.range(0, generation.directory().partitions().size())
        .allMatch(
            partition ->
                generation.directory().replicas(partition).stream()
                    .anyMatch(node -> roster.isCurrent(node, generation, partition)));
  }

  /** A node's partitions have different second replicas, which share its lookups if it fails. */
  private static List<Integer> initialReplicas(List<Integer> nodes, int partition) {
    int direction = partition / nodes.size() % 2 == 0 ? 1 : -1;
    return IntStream.range(0, Math.min(Plan.COPIES, nodes.size()))
        .mapToObj(i -> nodes.get(Math.floorMod(partition + direction * i, nodes.size())))
        .toList();
  }

  /**
   * How many stages the partition may count as retired. It waits for the replicas that keep up, and
   * not for one that is down, slow or still copying old stages, unless there is no other. It waits
   * for one that is out of room until the ring can grow no longer: a stage that stays in the ring
   * keeps its three journals, and a full disk soon stops the links that would need another stage.
   */
  private int storedStages(Plan plan, Generation generation, int partition) {
    int retired = generation.directory().retired();
    boolean ringMayGrow = generation.ring().stages().size() < plan.maxStages();
    int slowest = Integer.MAX_VALUE;
    int fastest = retired;
    for (int node : generation.directory().replicas(partition)) {
      Vitals.Partition replica = roster.partition(node, generation.id(), partition).orElse(null);
      if (replica != null && replica.stages() >= retired) {
        fastest = Math.max(fastest, replica.stages());
        if ((ringMayGrow || !replica.paused()) && !plan.isSlow(node)) {
          slowest = Math.min(slowest, replica.stages());
        }
      } else if (replica == null && retired == 0 && !roster.isDown(node)) {
        // It has yet to hear of the generation, and has nothing to catch up with.
        slowest = 0;
      }
    }
    return Math.min(slowest, fastest);
  }

  /** Changes at most one replica. One that must go stays until the others have everything. */
  private List<Integer> repaired(Plan plan, Generation generation, int partition) {
    List<Integer> replicas = generation.directory().replicas(partition);
    List<Integer> target = generation.directory().target(partition);
    Optional<Integer> leaver =
        target.stream()
            .filter(
                node ->
                    !plan.workers().contains(node)
                        || roster.silentMillis(node) >= replaceAfterMillis)
            .findFirst();
    if (leaver.isEmpty() && target.size() == Plan.COPIES) {
      return target.stream().allMatch(node -> roster.isCurrent(node, generation, partition))
          ? target
          : replicas;
    }
    return plan.workers().stream()
        .filter(node -> roster.isUp(node) && !target.contains(node))
        .min(Comparator.comparingLong(node -> load(generation, node)))
        .map(
            joiner ->
                target.size() < Plan.COPIES
                    ? Stream.concat(replicas.stream(), Stream.of(joiner)).toList()
                    : moved(generation, partition, leaver.orElseThrow(), joiner))
        .orElse(replicas);
  }

  /** Moves one replica from the fullest node to the emptiest. */
  private DirectoryLayout balanced(Plan plan, Generation generation) {
    DirectoryLayout directory = generation.directory();
    Comparator<Integer> byLoad = Comparator.comparingLong(node -> load(generation, node));
    int fullest = Collections.max(plan.workers(), byLoad);
    int emptiest = Collections.min(plan.workers(), byLoad);
    if (load(generation, fullest) - load(generation, emptiest) < 2) {
      return directory;
    }
    // The first replica gets the lookups, so the emptiest node takes its share of first places.
    boolean takesFirstPlace = firstPlaces(directory, emptiest) < firstPlaces(directory, fullest);
    return IntStream.range(0, directory.partitions().size())
        .boxed()
        .filter(
            partition ->
                directory.target(partition).contains(fullest)
                    && !directory.target(partition).contains(emptiest))
        .min(
            Comparator.comparing(
                partition ->
                    (directory.target(partition).getFirst() == fullest) != takesFirstPlace))
        .map(
            partition ->
                directory.withReplicas(partition, moved(generation, partition, fullest, emptiest)))
        .orElse(directory);
  }

  private static List<Integer> moved(Generation generation, int partition, int from, int to) {
    LOG.info(
        "Partition {} of generation {} moves from node {} to node {}",
        partition,
        generation.id(),
        from,
        to);
    List<Integer> replicas = generation.directory().replicas(partition);
    return Stream.concat(replicas.stream().map(node -> node == from ? to : node), Stream.of(from))
        .distinct()
        .toList();
  }

  private static long load(Generation generation, int node) {
    DirectoryLayout directory = generation.directory();
    return IntStream.range(0, directory.partitions().size())
        .filter(partition -> directory.target(partition).contains(node))
        .count();
  }

  private static long firstPlaces(DirectoryLayout directory, int node) {
    return directory.partitions().stream().filter(nodes -> nodes.getFirst() == node).count();
  }
}
