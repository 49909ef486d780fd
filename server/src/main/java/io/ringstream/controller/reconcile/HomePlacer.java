package io.ringstream.controller.reconcile;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.reconcile.HomeRanking.Fitness;
import io.ringstream.controller.state.CoreLoads;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.HomeAssignment.Host;
import io.ringstream.metadata.HomeLineup;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.ViewMemory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Chooses each partition's home and standby among its replicas. Every round waits for them, so they
 * leave a node sooner than replicas or leaders do. The head moves them between two rounds. Only if
 * it cannot, a new ring epoch replays the unretired eras.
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

  /** Nothing waits for a home that only has to leave, so its head gets longer to replace it. */
  private static final long LEAVING_PATIENCE_MILLIS = 30_000;

  /**
   * For a slow home in a large cluster, whose replay stops all answers for up to half a minute.
   * Most slow marks lapse within this time.
   */
  static final long LARGE_PATIENCE_MILLIS = 120_000;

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
  private final Map<Partition, Long> unfitSinceMillis = new HashMap<>();
  private final Map<RingEpochId, Long> misfitSinceMillis = new HashMap<>();
  private long betweenMovesMillis = MIN_BETWEEN_MOVES_MILLIS;
  private long nextMoveMillis = Long.MIN_VALUE;

  private record Penalty(long millis, long untilMillis, boolean isOver) {}

  private record BetterHomes(List<List<Host>> pairs, long sinceMillis) {}

  private record Partition(long generation, int number) {}

  HomePlacer(NodeLiveness liveness, LongSupplier clock) {
    this.liveness = liveness;
    this.clock = clock;
  }

  HomeAssignment place(ClusterMetadata metadata, ForestGeneration generation) {
    HomeRanking ranking = rank(metadata, generation);
    better.remove(generation.id());
    unfitSinceMillis.keySet().removeIf(it -> it.generation() == generation.id());
    HomeAssignment homes = sized(metadata, generation, ranking.bestHomes());
    if (!new ViewMemory(metadata).hasStandbys(generation)) {
      return homes;
    }
    List<List<Host>> pairs = ranking.bestPairs();
    return homes.with(HomeLineup.first(pairs, generation.base().firstStage())).wanting(pairs);
  }

  /** A new controller keeps the last sizes until it has heard from a node. */
  private HomeAssignment sized(
      ClusterMetadata metadata, ForestGeneration generation, List<Host> hosts) {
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

  /** The generation's homes, with the pairs that its head should now aim at. */
  HomeAssignment steer(ClusterMetadata metadata, ForestGeneration generation) {
    HomeAssignment homes = requireNonNull(generation.ring().homes());
    if (homes.lineup() == null) {
      return homes;
    }
    HomeRanking ranking = rank(metadata, generation);
    List<List<Host>> present = ranking.repaired(homes.wanted());
    List<List<Host>> best = ranking.bestPairs();
    boolean balances = whyBalance(metadata, generation, present, best, true).isPresent();
    return homes.wanting(balances ? best : present);
  }

  /**
   * The reason for a new ring epoch, if only that would give the generation better homes.
   *
   * @param replayIsShort otherwise homes move only if they must
   */
  Optional<String> whyMove(
      ClusterMetadata metadata, ForestGeneration generation, boolean replayIsShort) {
    HomeAssignment homes = requireNonNull(generation.ring().homes());
    HomeRanking ranking = rank(metadata, generation);
    unfitSinceMillis
        .keySet()
        .removeIf(it -> metadata.forests().generation(it.generation()).isEmpty());
    boolean waits = false;
    for (int partition = 0; partition < homes.hosts().size(); partition++) {
      var key = new Partition(generation.id(), partition);
      Fitness unfit = ranking.whyReplace(partition, homes.host(partition)).orElse(null);
      if (unfit == null) {
        unfitSinceMillis.remove(key);
      } else if (clock.getAsLong() - unfitSinceMillis.computeIfAbsent(key, _ -> clock.getAsLong())
          >= patienceMillis(metadata, generation, partition, unfit, replayIsShort)) {
        return Optional.of(unfit.why);
      } else {
        waits = true;
      }
    }
    if (waits) {
      return Optional.empty();
    }
    return whyResize(metadata, generation, ranking.bestHomes(), replayIsShort)
        .or(
            () ->
                homes.lineup() != null
                    ? Optional.empty()
                    : whyBalance(
                        metadata,
                        generation,
                        Lists.partition(homes.hosts(), 1),
                        Lists.partition(ranking.bestHomes(), 1),
                        replayIsShort));
  }

  /** How long an unfit home may stay, for its head to replace it or for a short replay. */
  private long patienceMillis(
      ClusterMetadata metadata,
      ForestGeneration generation,
      int partition,
      Fitness unfit,
      boolean replayIsShort) {
    HomeAssignment homes = requireNonNull(generation.ring().homes());
    HomeLineup lineup = homes.lineup();
    int node = homes.node(partition);
    boolean works =
        unfit.compareTo(Fitness.SLOW) <= 0 && !SlowNodeDetector.isChoked(liveness, node);
    if (metadata.isLarge()
        && works
        && unfit == Fitness.SLOW
        && !metadata.membership().stopping().contains(node)) {
      return LARGE_PATIENCE_MILLIS;
    }
    if (lineup == null) {
      return unfit == Fitness.SLOW && !replayIsShort ? SLOW_PATIENCE_MILLIS : 0;
    }
    boolean hasSuccessor =
        lineup
            .standby(partition)
            .filter(copy -> copy.isWhole(generation.directory().retired()))
            .filter(copy -> homes.wanted().get(partition).contains(copy.host()))
            .isPresent();
    if (unfit == Fitness.LEAVING) {
      return LEAVING_PATIENCE_MILLIS;
    }
    return hasSuccessor || works ? SLOW_PATIENCE_MILLIS : 0;
  }

  /** The sizes of rounds, eras and memtables are fixed for a ring epoch. */
  private Optional<String> whyResize(
      ClusterMetadata metadata,
      ForestGeneration generation,
      List<Host> best,
      boolean replayIsShort) {
    HomeAssignment homes = requireNonNull(generation.ring().homes());
    if (!liveness.hasHeardFromAll(metadata)) {
      return Optional.empty();
    }
    HomeAssignment due = sized(metadata, generation, best);
    boolean memoryDiffers = due.hasTwiceTheRoomOf(homes) || homes.hasTwiceTheRoomOf(due);
    if (generation.isOfView()) {
      return Optional.of("the memory of its view has changed").filter(_ -> memoryDiffers);
    }
    boolean sizeDiffers =
        due.nodeCount() > 2 * homes.nodeCount()
            || 2 * metadata.membership().workers().size() <= homes.nodeCount()
            || (due.usesGrid() && !homes.usesGrid())
            || due.stageCapacity() < homes.stageCapacity();
    misfitSinceMillis.keySet().removeIf(epoch -> metadata.forests().generation(epoch).isEmpty());
    if (!new ViewMemory(metadata).hasStandbys(generation)
        || !(homes.lineup() == null || sizeDiffers || memoryDiffers)) {
      misfitSinceMillis.remove(generation.ringEpochId());
      return Optional.empty();
    }
    long now = clock.getAsLong();
    long since = misfitSinceMillis.computeIfAbsent(generation.ringEpochId(), _ -> now);
    return Optional.of(
            homes.lineup() == null
                ? "the homes get standbys"
                : "the cluster's size or memory has changed")
        .filter(_ -> replayIsShort && now - since >= SETTLE_MILLIS);
  }

  /** The reason to go from the present homes to the best now, although all of them work. */
  private Optional<String> whyBalance(
      ClusterMetadata metadata,
      ForestGeneration generation,
      List<List<Host>> present,
      List<List<Host>> best,
      boolean isCheap) {
    better.keySet().removeIf(id -> metadata.forests().generation(id).isEmpty());
    // The reserved nodes change one at a time, and the homes should follow them only once.
    boolean areReservedMoving = metadata.isLarge() && !metadata.placements().control().isAtRest();
    if (areReservedMoving || best.equals(present)) {
      better.remove(generation.id());
      return Optional.empty();
    }
    long now = clock.getAsLong();
    BetterHomes known =
        better.merge(
            generation.id(),
            new BetterHomes(best, now),
            (old, fresh) -> old.pairs().equals(best) ? old : fresh);
    boolean spares = countSpared(metadata, present) > countSpared(metadata, best);
    long settleMillis = spares ? SPARE_AFTER_MILLIS : SETTLE_MILLIS;
    if (!isCheap
        || now - known.sinceMillis() < settleMillis
        || (!spares && isInABurst(metadata))
        || !takeTurnToMove(metadata, generation)) {
      return Optional.empty();
    }
    return Optional.of(spares ? "a home is on a spared node" : "the homes are spread evenly again");
  }

  private static long countSpared(ClusterMetadata metadata, List<List<Host>> pairs) {
    return pairs.stream()
        .flatMap(List::stream)
        .map(Host::node)
        .filter(metadata::isSparedHomes)
        .count();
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

  private HomeRanking rank(ClusterMetadata metadata, ForestGeneration generation) {
    return new HomeRanking(
        metadata, generation, liveness, this::isSilent, node -> isSlow(metadata, node));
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
