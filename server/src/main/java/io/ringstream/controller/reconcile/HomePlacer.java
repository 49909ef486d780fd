package io.ringstream.controller.reconcile;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.CoreLoads;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.ViewMemory;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses each partition's home among its replicas, and decides when homes must move. Every round
 * waits for every home, so they leave a node sooner than replicas or leaders do. A false alarm
 * costs only a replay of the unretired eras.
 */
final class HomePlacer {
  static final long SILENT_MILLIS = NodeLiveness.QUIET_MILLIS;

  /**
   * A move that only evens out the load waits until the same move has been the best for this long.
   */
  static final long SETTLE_MILLIS = 20_000;

  /** The same for a move off a spared node. */
  static final long SPARE_AFTER_MILLIS = 3_000;

  /**
   * A home that is slow but works is left when the replay is short. An era ends and retires within
   * this time, unless that home holds it up too.
   */
  static final long SLOW_PATIENCE_MILLIS = 8_000;

  /**
   * A node that held up rounds is avoided for this long, and each further time for four times as
   * long. After that it must also have as much idle time as the others, or it would do so again.
   */
  static final long MIN_AVOID_MILLIS = 60_000;

  private static final long MAX_AVOID_MILLIS = 3_600_000;

  // In a large cluster, the time between two moves that are not needed doubles between these.
  private static final long MIN_BETWEEN_MOVES_MILLIS = 15_000;
  private static final long MAX_BETWEEN_MOVES_MILLIS = 600_000;

  private final NodeLiveness liveness;
  private final LongSupplier clock;
  private final Map<Integer, Penalty> penalties = new HashMap<>();
  private final Map<Long, BetterHomes> better = new HashMap<>();
  private final Map<Long, Long> slowSinceMillis = new HashMap<>();
  private long betweenMovesMillis = MIN_BETWEEN_MOVES_MILLIS;
  private long nextMoveMillis = Long.MIN_VALUE;

  private record Penalty(long millis, long untilMillis, boolean isOver) {}

  private record BetterHomes(List<Integer> nodes, long sinceMillis) {}

  /** How well a replica would do as a home, from best to worst. */
  private enum Fitness {
    FIT(""),
    LEAVING("a home is leaving the cluster"),
    SLOW("a home is slow"),
    FULL("a home has no room on its disk"),
    BEHIND("a home lacks files of its partition"),
    SILENT("a home has fallen silent"),
    GONE("a home has left the ring");

    final String why;

    Fitness(String why) {
      this.why = why;
    }
  }

  HomePlacer(NodeLiveness liveness, LongSupplier clock) {
    this.liveness = liveness;
    this.clock = clock;
  }

  HomeAssignment place(ClusterMetadata metadata, ForestGeneration generation) {
    List<HomeAssignment.Host> hosts =
        bestHomes(metadata, generation).stream()
            .map(node -> new HomeAssignment.Host(node, incarnation(generation, node).orElse(0L)))
            .toList();
    better.remove(generation.id());
    slowSinceMillis.remove(generation.id());
    return sized(metadata, generation, hosts);
  }

  /** A new controller keeps the last sizes until it has heard from a node. */
  private HomeAssignment sized(
      ClusterMetadata metadata, ForestGeneration generation, List<HomeAssignment.Host> hosts) {
    var memory = new ViewMemory(metadata);
    Optional<Integer> least =
        metadata.membership().workers().stream()
            .flatMap(node -> liveness.lastNodeReport(node).stream())
            .map(NodeReport::stageCapacity)
            .min(Comparator.naturalOrder());
    HomeAssignment last = generation.ring().homes();
    return new HomeAssignment(
        hosts,
        avoided(metadata),
        least
            .map(full -> memory.stageCapacity(generation, full))
            .orElseGet(() -> requireNonNull(last).stageCapacity()),
        least
            .map(full -> memory.memtableNames(generation, full))
            .orElseGet(() -> requireNonNull(last).memtableNames()));
  }

  /** A spared node feeds windows while one of its shards has no other replica that would. */
  List<Integer> avoided(ClusterMetadata metadata) {
    endPenalties(metadata);
    List<Integer> members = metadata.membership().memberIds();
    Set<Integer> ailing =
        members.stream()
            .filter(node -> isSilent(node) || isSlow(metadata, node) || liveness.isSuspect(node))
            .collect(Collectors.toSet());
    Set<Integer> needed =
        metadata.placements().shards().stream()
            .map(ReplicaPlacement::holders)
            .filter(
                nodes ->
                    nodes.stream().allMatch(it -> ailing.contains(it) || metadata.isSpared(it)))
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    return members.stream()
        .filter(
            node -> ailing.contains(node) || (metadata.isSpared(node) && !needed.contains(node)))
        .toList();
  }

  boolean isSilent(int node) {
    return liveness.isDown(node) || liveness.isSilentFor(node, SILENT_MILLIS);
  }

  /** Takes a head's report that this node holds up its rounds. */
  void heldUp(int node) {
    long now = clock.getAsLong();
    Penalty last = penalties.get(node);
    if (last == null || now >= last.untilMillis()) {
      boolean isRepeat = last != null && now - last.untilMillis() < MAX_AVOID_MILLIS;
      long millis =
          isRepeat
              ? Math.min(MAX_AVOID_MILLIS, 4 * requireNonNull(last).millis())
              : MIN_AVOID_MILLIS;
      penalties.put(node, new Penalty(millis, now + millis, false));
    }
  }

  /** Begins the wait of {@link #SETTLE_MILLIS} again. Homes still leave an unfit node at once. */
  void postponeBalancing(ForestGeneration generation) {
    better.remove(generation.id());
  }

  /**
   * The reason for a new ring epoch, if one would give the generation better homes.
   *
   * @param replayIsShort otherwise homes move only if they must
   */
  Optional<String> whyMove(
      ClusterMetadata metadata, ForestGeneration generation, boolean replayIsShort) {
    HomeAssignment homes = requireNonNull(generation.ring().homes());
    List<Integer> best = bestHomes(metadata, generation);
    boolean hasSlowHome = false;
    for (int partition = 0; partition < best.size(); partition++) {
      HomeAssignment.Host host = homes.hosts().get(partition);
      boolean hasRestarted =
          liveness
              .nodeReport(host.node())
              .filter(report -> report.incarnation() != host.incarnation())
              .isPresent();
      Fitness present =
          hasRestarted ? Fitness.GONE : fitness(metadata, generation, partition, host.node());
      int rival = best.get(partition);
      if (liveness.isUp(rival)
          && fitness(metadata, generation, partition, rival).compareTo(present) < 0) {
        if (present != Fitness.SLOW) {
          return Optional.of(present.why);
        }
        hasSlowHome = true;
      }
    }
    long now = clock.getAsLong();
    if (hasSlowHome) {
      long since = slowSinceMillis.computeIfAbsent(generation.id(), _ -> now);
      return Optional.of(Fitness.SLOW.why)
          .filter(_ -> replayIsShort || now - since >= SLOW_PATIENCE_MILLIS);
    }
    slowSinceMillis
        .keySet()
        .removeIf(id -> id == generation.id() || metadata.forests().generation(id).isEmpty());
    if (generation.isOfView() && liveness.hasHeardFromAll(metadata)) {
      HomeAssignment due = sized(metadata, generation, homes.hosts());
      if (due.hasTwiceTheRoomOf(homes) || homes.hasTwiceTheRoomOf(due)) {
        return Optional.of("the memory of its view has changed");
      }
    }
    better.keySet().removeIf(id -> metadata.forests().generation(id).isEmpty());
    // The reserved nodes change one at a time, and the homes should follow them only once.
    boolean areReservedMoving = metadata.isLarge() && !metadata.placements().control().isAtRest();
    if (areReservedMoving || best.equals(homes.nodesByPartition())) {
      better.remove(generation.id());
      return Optional.empty();
    }
    BetterHomes known =
        better.merge(
            generation.id(),
            new BetterHomes(best, now),
            (old, fresh) -> old.nodes().equals(best) ? old : fresh);
    boolean spares =
        homes.nodesByPartition().stream().filter(metadata::isSparedHomes).count()
            > best.stream().filter(metadata::isSparedHomes).count();
    long settleMillis = spares ? SPARE_AFTER_MILLIS : SETTLE_MILLIS;
    if (!replayIsShort
        || now - known.sinceMillis() < settleMillis
        || (!spares && isInABurst(metadata))
        || !takeTurnToMove(metadata, generation)) {
      return Optional.empty();
    }
    return Optional.of(spares ? "a home is on a spared node" : "the homes are spread evenly again");
  }

  /** Load wanders among many machines, and the main forest's homes must not keep chasing it. */
  private boolean takeTurnToMove(ClusterMetadata metadata, ForestGeneration generation) {
    if (!metadata.isLarge() || generation.isOfView()) {
      return true;
    }
    long now = clock.getAsLong();
    if (now < nextMoveMillis) {
      return false;
    }
    nextMoveMillis = now + betweenMovesMillis;
    betweenMovesMillis = Math.min(2 * betweenMovesMillis, MAX_BETWEEN_MOVES_MILLIS);
    return true;
  }

  /** Among many nodes, even homes gain little, and a replay in a burst takes seconds. */
  private boolean isInABurst(ClusterMetadata metadata) {
    return metadata.isLarge() && !new CoreLoads(metadata, liveness).isQuiet();
  }

  /** Among equals the first replica wins, because the directory spreads first places evenly. */
  private List<Integer> bestHomes(ClusterMetadata metadata, ForestGeneration generation) {
    return IntStream.range(0, generation.directory().partitions().size())
        .mapToObj(
            partition ->
                Collections.min(
                    candidates(metadata, generation.directory(), partition),
                    Comparator.comparing(
                            (Integer node) -> fitness(metadata, generation, partition, node))
                        .thenComparing(liveness::isSuspect)
                        .thenComparing(node -> incarnation(generation, node).isEmpty())
                        .thenComparing(metadata::isSparedHomes)))
        .toList();
  }

  /** The partitions of a spared node go to its second and its last replica in turn. */
  private static List<Integer> candidates(
      ClusterMetadata metadata, DirectoryAssignment directory, int partition) {
    List<Integer> replicas = directory.replicas(partition);
    int first = replicas.getFirst();
    IntStream earlier =
        IntStream.range(0, partition)
            .filter(other -> directory.replicas(other).getFirst() == first);
    return metadata.isSparedHomes(first) && earlier.count() % 2 == 1
        ? replicas.reversed()
        : replicas;
  }

  /** A new controller goes by the last ring epoch until it hears from a node. */
  private Optional<Long> incarnation(ForestGeneration generation, int node) {
    return liveness
        .lastNodeReport(node)
        .map(NodeReport::incarnation)
        .or(
            () ->
                Stream.ofNullable(generation.ring().homes())
                    .flatMap(homes -> homes.hosts().stream())
                    .filter(host -> host.node() == node)
                    .map(HomeAssignment.Host::incarnation)
                    .findFirst());
  }

  /** A node that a new controller has yet to hear from counts as fit. */
  private Fitness fitness(
      ClusterMetadata metadata, ForestGeneration generation, int partition, int node) {
    if (liveness.isDown(node) || !generation.directory().replicas(partition).contains(node)) {
      return Fitness.GONE;
    }
    if (isSilent(node)) {
      return Fitness.SILENT;
    }
    // A replica that lacks only the newest era has it in a moment.
    int stages =
        liveness
            .partition(node, generation.id(), partition)
            .map(replica -> replica.stagesOf(generation))
            .orElse(0);
    int needed =
        Math.max(
            generation.directory().layout().firstLiveStage(), generation.directory().retired() - 1);
    if (liveness.isUp(node) && stages < needed) {
      return Fitness.BEHIND;
    }
    // Only the serving generation's homes write their eras whatever room is left.
    if (generation.id() != metadata.forests().serving().id()
        && liveness
            .partition(node, generation.id(), partition)
            .filter(NodeReport.Partition::paused)
            .isPresent()) {
      return Fitness.FULL;
    }
    if (isSlow(metadata, node)) {
      return Fitness.SLOW;
    }
    return metadata.membership().isWorker(node) ? Fitness.FIT : Fitness.LEAVING;
  }

  private boolean isSlow(ClusterMetadata metadata, int node) {
    Penalty penalty = penalties.get(node);
    return metadata.membership().isSlow(node) || (penalty != null && !penalty.isOver());
  }

  private void endPenalties(ClusterMetadata metadata) {
    long now = clock.getAsLong();
    penalties.replaceAll(
        (node, penalty) ->
            penalty.isOver() || now < penalty.untilMillis() || lacksIdleTime(metadata, node)
                ? penalty
                : new Penalty(penalty.millis(), now, true));
  }

  private boolean lacksIdleTime(ClusterMetadata metadata, int node) {
    var loads = new CoreLoads(metadata, liveness);
    return loads.of(node)
        > Math.max(
            BusyNodeDetector.FITS_HOMES_PERCENT,
            loads.median() + BusyNodeDetector.USUAL_WITHIN_PERCENT);
  }
}
