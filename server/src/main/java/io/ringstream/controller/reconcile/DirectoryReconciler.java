package io.ringstream.controller.reconcile;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.DiskRoom;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.Zones;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retires stages, and keeps three replicas of every partition of the directory, spread evenly. It
 * only names the replicas; each one fetches what it lacks by itself.
 */
public final class DirectoryReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryReconciler.class);

  /**
   * A generation keeps its number of partitions, so each node starts with several, and some can
   * move to an added node.
   */
  private static final int PARTITIONS_PER_NODE = 2;

  private static final int MIN_PARTITIONS = 4;

  private final NodeLiveness liveness;
  private final long replaceAfterMillis;
  private final BaseCopyWaits baseCopies;

  public DirectoryReconciler(NodeLiveness liveness, Duration replaceAfter) {
    this.liveness = liveness;
    this.baseCopies = new BaseCopyWaits(liveness);
    this.replaceAfterMillis = replaceAfter.toMillis();
  }

  /**
   * Places the partitions of a generation that has no ring yet, and looks after them until its base
   * is stored. Only then does it return the generation, which the caller must commit together with
   * its ring.
   */
  public Optional<ForestGeneration> prepare(
      NextControllerState pendingState, ForestGeneration generation) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration next;
    if (!generation.directory().partitions().isEmpty()) {
      next = generation.with(reconcile(metadata, generation));
    } else if (liveness.hasHeardFromAll(metadata)
        && metadata.membership().workers().stream().anyMatch(liveness::isUp)) {
      next =
          generation
              .begunAt(LongStream.of(pendingState.positions()).sum())
              .with(generation.directory().withPartitions(partitionsOf(metadata, generation)));
    } else {
      return Optional.empty();
    }
    if (!next.directory().awaitsBase()) {
      return Optional.of(next);
    }
    if (!next.directory().equals(generation.directory())) {
      pendingState.revise(metadata.with(next));
    }
    return Optional.empty();
  }

  /**
   * The directory of a new generation. Some worker must be up. If the running nodes have no room
   * for the shares of those that are down, it lies as the serving one does, for which each has a
   * reserve.
   */
  DirectoryAssignment initial(ClusterMetadata metadata) {
    List<Integer> up = metadata.membership().workers().stream().filter(liveness::isUp).toList();
    var room = new DiskRoom(liveness, metadata);
    double share = Math.min(1, ClusterMetadata.REPLICAS / (double) up.size());
    DirectoryAssignment serving = metadata.forests().serving().directory();
    List<List<Integer>> served =
        IntStream.range(0, serving.partitions().size()).mapToObj(serving::target).toList();
    if (!up.stream().allMatch(node -> room.fitsForestShare(node, share))
        && served.stream().allMatch(nodes -> nodes.stream().filter(up::contains).count() > 1)) {
      return new DirectoryAssignment(served, 0, 0);
    }
    List<List<Integer>> partitions =
        IntStream.range(
                0,
                Math.max(
                    MIN_PARTITIONS, PARTITIONS_PER_NODE * metadata.membership().workers().size()))
            .mapToObj(partition -> initialReplicas(up, partition))
            .toList();
    return new DirectoryAssignment(metadata.membership().zones().spread(partitions, up), 0, 0);
  }

  /** A view's stages are small, and each writes files to every partition, so it has one a node. */
  private List<List<Integer>> partitionsOf(ClusterMetadata metadata, ForestGeneration generation) {
    List<List<Integer>> all = initial(metadata).partitions();
    return generation.isOfView()
        ? all.stream().limit(metadata.membership().workers().size()).toList()
        : all;
  }

  /** Retires the stages that are stored, and repairs or moves replicas. */
  public DirectoryAssignment reconcile(ClusterMetadata metadata, ForestGeneration generation) {
    return reconcile(metadata, generation, storedStages(metadata, generation));
  }

  /** {@code retired} must not exceed {@link #storedStages}. */
  public DirectoryAssignment reconcile(
      ClusterMetadata metadata, ForestGeneration generation, int retired) {
    // A replica that is about to leave may be the only one with the stages that retire now.
    DirectoryAssignment unmoved =
        generation.directory().withRetired(retired, generation.ringEpoch());
    DirectoryAssignment directory = unmoved;
    Supplier<DiskRoom> room = Suppliers.memoize(() -> new DiskRoom(liveness, metadata));
    for (int partition = 0; partition < directory.partitions().size(); partition++) {
      List<Integer> replicas = repaired(metadata, generation.with(directory), partition, room);
      if (!replicas.equals(directory.replicas(partition))) {
        directory = directory.withReplicas(partition, replicas);
      }
    }
    if (directory.equals(unmoved)
        && mayMoveByChoice(unmoved)
        && metadata.membership().workers().stream().allMatch(liveness::isReady)
        && liveness.hasAllReplicas(generation)) {
      directory = balanced(metadata, generation.with(unmoved), room);
    }
    return directory;
  }

  /** How many of the sealed stages have enough copies in every partition to be retired. */
  public int storedStages(ClusterMetadata metadata, ForestGeneration generation) {
    return IntStream.range(0, generation.directory().partitions().size())
        .map(partition -> storedStagesOf(metadata, generation, partition))
        .reduce(generation.directory().sealed(), Math::min);
  }

  /**
   * The partitions of which no running replica reports all files up to and including that stage.
   */
  public List<Integer> partitionsLacking(ForestGeneration generation, int stage) {
    return IntStream.range(0, generation.directory().partitions().size())
        .filter(
            partition ->
                generation.directory().replicas(partition).stream()
                    .flatMap(node -> liveness.partition(node, generation.id(), partition).stream())
                    .noneMatch(replica -> replica.stagesOf(generation) > stage))
        .boxed()
        .toList();
  }

  /** Whether every partition has a living replica with all retired stages. */
  boolean isAvailable(ForestGeneration generation) {
    return IntStream.range(0, generation.directory().partitions().size())
        .allMatch(
            partition ->
                generation.directory().replicas(partition).stream()
                    .anyMatch(node -> liveness.isCurrent(node, generation, partition)));
  }

  /** A node's partitions have different second replicas, which share its lookups if it fails. */
  private static List<Integer> initialReplicas(List<Integer> nodes, int partition) {
    int direction = partition / nodes.size() % 2 == 0 ? 1 : -1;
    return IntStream.range(0, Math.min(ClusterMetadata.REPLICAS, nodes.size()))
        .mapToObj(i -> nodes.get(Math.floorMod(partition + direction * i, nodes.size())))
        .toList();
  }

  /**
   * How many stages the partition may count as retired. It waits for the replicas that keep up, and
   * not for one that is down, slow or still copying old stages, unless there is no other.
   *
   * <p>The ring holds no copy that outlasts a failure, so a stage waits for a second copy only if
   * some replica can make one soon.
   */
  private int storedStagesOf(ClusterMetadata metadata, ForestGeneration generation, int partition) {
    int retired = generation.directory().retired();

    List<Integer> replicas = awaitedReplicas(metadata, generation, partition);
    int slowest = Integer.MAX_VALUE;
    int fastest = retired;
    int secondFastest = retired;
    int copying = 0;
    for (int node : replicas) {
      NodeReport.Partition replica =
          liveness.partition(node, generation.id(), partition).orElse(null);
      if (replica != null && replica.stagesOf(generation) >= retired) {
        int stages = replica.stagesOf(generation);
        secondFastest = Math.clamp(stages, secondFastest, fastest);
        fastest = Math.max(fastest, stages);
        copying += replica.paused() && stages == retired ? 0 : 1;
        if (!replica.paused()
            && !metadata.membership().isSlow(node)
            && !holdsUpEras(generation, partition, node)) {
          slowest = Math.min(slowest, stages);
        }
      } else if (replica == null && !liveness.isDown(node)) {
        // The replica has not heard of the generation yet, or has not reported to this controller.
        copying++;
        slowest = retired == 0 ? 0 : slowest;
      }
    }
    return Math.min(slowest, copying > 1 ? secondFastest : fastest);
  }

  /** All of them, except those that make no progress with a base that two others have. */
  private List<Integer> awaitedReplicas(
      ClusterMetadata metadata, ForestGeneration generation, int partition) {
    List<Integer> replicas = generation.directory().replicas(partition);
    Predicate<Integer> hasBase =
        node ->
            liveness
                .partition(node, generation.id(), partition)
                .filter(replica -> replica.stagesOf(generation) > 0)
                .isPresent();
    if (!generation.directory().awaitsBase() || replicas.stream().filter(hasBase).count() < 2) {
      return replicas;
    }
    return replicas.stream()
        .filter(hasBase.or(node -> !baseCopies.hasStalled(metadata, generation.id(), node)))
        .toList();
  }

  /**
   * Once the next era is due to end too, a replica that is no home or standby is waited for only as
   * the second copy.
   */
  private static boolean holdsUpEras(ForestGeneration generation, int partition, int node) {
    HomeAssignment homes = generation.ring().homes();
    return homes != null
        && !homes.keeps(node, partition)
        && generation.ring().endStage() > generation.directory().retired() + 2;
  }

  /** Changes at most one replica. One that must go stays until the others have everything. */
  private List<Integer> repaired(
      ClusterMetadata metadata,
      ForestGeneration generation,
      int partition,
      Supplier<DiskRoom> room) {
    List<Integer> replicas = generation.directory().replicas(partition);
    List<Integer> target = generation.directory().target(partition);
    Optional<Integer> leaver =
        target.stream()
            .filter(
                node ->
                    !metadata.membership().isWorker(node)
                        || liveness.isAwayFor(node, replaceAfterMillis))
            .findFirst();
    if (leaver.isEmpty() && target.size() == ClusterMetadata.REPLICAS) {
      if (!target.stream().allMatch(node -> liveness.isCurrent(node, generation, partition))
          || awaitsSwitch(generation, partition)) {
        return replicas;
      }
      return replicas.equals(target) ? spread(metadata, generation, partition, room) : target;
    }
    Integer joiner =
        metadata
            .membership()
            .zones()
            .place(
                target.stream().filter(node -> !leaver.equals(Optional.of(node))).toList(),
                metadata.membership().workers().stream()
                    .filter(node -> liveness.isUp(node) && !target.contains(node))
                    .filter(node -> room.get().fitsPartition(node, generation, partition)),
                byLoad(generation.directory())
                    .thenComparing(metadata.placements().control().target()::contains))
            .orElse(null);
    if (joiner == null) {
      return replicas;
    }
    room.get().assign(joiner, generation, partition);
    return target.size() < ClusterMetadata.REPLICAS
        ? Stream.concat(replicas.stream(), Stream.of(joiner)).toList()
        : moved(generation, partition, leaver.orElseThrow(), joiner);
  }

  /** Whether the head has yet to take the partition's names from a replica that is to go. */
  private static boolean awaitsSwitch(ForestGeneration generation, int partition) {
    return generation.ring().hasLineup()
        && generation.directory().replicas(partition).stream()
            .skip(ClusterMetadata.REPLICAS)
            .anyMatch(node -> requireNonNull(generation.ring().homes()).keeps(node, partition));
  }

  private List<Integer> spread(
      ClusterMetadata metadata,
      ForestGeneration generation,
      int partition,
      Supplier<DiskRoom> room) {
    List<Integer> replicas = generation.directory().replicas(partition);
    Stream<Integer> joiners =
        metadata
            .membership()
            .spreadingTargets(replicas)
            .filter(
                node ->
                    liveness.isReady(node)
                        && room.get().fitsPartition(node, generation, partition));
    Zones.Move move =
        metadata
            .membership()
            .zones()
            .spreadingMove(replicas, joiners, byLoad(generation.directory()))
            .orElse(null);
    if (move == null || !mayMoveByChoice(generation.directory())) {
      return replicas;
    }
    room.get().assign(move.to(), generation, partition);
    return moved(generation, partition, move.from(), move.to());
  }

  /**
   * A build's outputs are on the replicas, and none of them counts as lacking the base yet. So the
   * replica that a move replaces would go at once, and the build would repeat its work.
   */
  private static boolean mayMoveByChoice(DirectoryAssignment directory) {
    return !directory.awaitsBase();
  }

  /** Moves one replica from the fullest node to the emptiest that the zones allow. */
  private DirectoryAssignment balanced(
      ClusterMetadata metadata, ForestGeneration generation, Supplier<DiskRoom> room) {
    return metadata
        .membership()
        .zones()
        .balancingMoves(metadata.membership().workers(), loads(generation.directory())::count)
        .stream()
        .flatMap(move -> afterMove(metadata.membership().zones(), generation, move, room).stream())
        .findFirst()
        .orElse(generation.directory());
  }

  private static Optional<DirectoryAssignment> afterMove(
      Zones zones, ForestGeneration generation, Zones.Move move, Supplier<DiskRoom> room) {
    DirectoryAssignment directory = generation.directory();
    int fullest = move.from();
    int emptiest = move.to();
    // The first replica gets the lookups, so the emptiest node takes its share of first places.
    boolean takesFirstPlace = firstPlaces(directory, emptiest) < firstPlaces(directory, fullest);
    return IntStream.range(0, directory.partitions().size())
        .boxed()
        .filter(
            partition ->
                zones.allows(directory.target(partition), move)
                    && room.get().fitsPartition(emptiest, generation, partition))
        .min(
            Comparator.comparing(
                partition ->
                    (directory.target(partition).getFirst() == fullest) != takesFirstPlace))
        .map(
            partition ->
                directory.withReplicas(partition, moved(generation, partition, fullest, emptiest)));
  }

  private static List<Integer> moved(ForestGeneration generation, int partition, int from, int to) {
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

  private static Comparator<Integer> byLoad(DirectoryAssignment directory) {
    Supplier<Multiset<Integer>> loads = Suppliers.memoize(() -> loads(directory));
    return Comparator.comparingInt(node -> loads.get().count(node));
  }

  /** Each node once for every partition that it is to hold. */
  private static Multiset<Integer> loads(DirectoryAssignment directory) {
    Multiset<Integer> loads = HashMultiset.create();
    for (int partition = 0; partition < directory.partitions().size(); partition++) {
      loads.addAll(directory.target(partition));
    }
    return loads;
  }

  private static long firstPlaces(DirectoryAssignment directory, int node) {
    return directory.partitions().stream().filter(nodes -> nodes.getFirst() == node).count();
  }
}
