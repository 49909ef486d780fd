package io.ringstream.controller.reconcile;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment.Host;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Ranks each partition's replicas as homes and standbys, as things are at one moment. */
final class HomeRanking {
  private final ClusterMetadata metadata;
  private final ForestGeneration generation;
  private final NodeLiveness liveness;
  private final IntPredicate isSilent;
  private final IntPredicate isSlow;

  /** For each partition, the best first. */
  private final List<List<Candidate>> ranked;

  /** How well a replica would do as a home, from best to worst. */
  enum Fitness {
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

  private record Candidate(
      Host host, Fitness fitness, boolean isSuspect, boolean isUnknown, boolean isSpared) {
    static final Comparator<Candidate> BEST_FIRST =
        Comparator.comparing(Candidate::fitness)
            .thenComparing(Candidate::isSuspect)
            .thenComparing(Candidate::isUnknown)
            .thenComparing(Candidate::isSpared);
  }

  HomeRanking(
      ClusterMetadata metadata,
      ForestGeneration generation,
      NodeLiveness liveness,
      IntPredicate isSilent,
      IntPredicate isSlow) {
    this.metadata = metadata;
    this.generation = generation;
    this.liveness = liveness;
    this.isSilent = isSilent;
    this.isSlow = isSlow;
    this.ranked = partitions().mapToObj(this::rank).toList();
  }

  List<Host> bestHomes() {
    return ranked.stream().map(candidates -> candidates.getFirst().host()).toList();
  }

  /** For each partition, the best home and then the best standby, if a replica is fit for that. */
  List<List<Host>> bestPairs() {
    return partitions().mapToObj(partition -> pair(partition, List.of())).toList();
  }

  /** Those pairs, with others only in place of the hosts that are unfit or missing. */
  List<List<Host>> repaired(List<List<Host>> pairs) {
    return partitions().mapToObj(partition -> pair(partition, pairs.get(partition))).toList();
  }

  /** Empty if no running replica would do better than that host. */
  Optional<Fitness> whyReplace(int partition, Host host) {
    boolean hasRestarted =
        liveness
            .nodeReport(host.node())
            .filter(report -> report.incarnation() != host.incarnation())
            .isPresent();
    Fitness present = hasRestarted ? Fitness.GONE : fitness(partition, host.node());
    Candidate rival = ranked.get(partition).getFirst();
    return Optional.of(present)
        .filter(_ -> liveness.isUp(rival.host().node()) && rival.fitness().compareTo(present) < 0);
  }

  private IntStream partitions() {
    return IntStream.range(0, generation.directory().partitions().size());
  }

  private List<Host> pair(int partition, List<Host> kept) {
    List<Candidate> candidates =
        ranked.get(partition).stream()
            .sorted(
                Comparator.comparing(Candidate::fitness)
                    .thenComparing(it -> !kept.contains(it.host()))
                    .thenComparingInt(it -> kept.indexOf(it.host())))
            .toList();
    Stream<Candidate> standby =
        candidates.stream()
            .skip(1)
            .filter(it -> mayStandBy(partition, it, kept.contains(it.host())))
            .limit(1);
    return Stream.concat(Stream.of(candidates.getFirst()), standby).map(Candidate::host).toList();
  }

  /** Rounds wait for a standby too, so none is better than a poor one. */
  private boolean mayStandBy(int partition, Candidate candidate, boolean doesAlready) {
    int node = candidate.host().node();
    return candidate.fitness() == Fitness.FIT
        && !isPaused(partition, node)
        && (doesAlready
            || (liveness.isUp(node)
                && !candidate.isUnknown()
                && !candidate.isSuspect()
                && !candidate.isSpared()));
  }

  /** Among equals the first replica wins, because the directory spreads first places evenly. */
  private List<Candidate> rank(int partition) {
    return replicasInOrder(partition).stream()
        .map(
            node -> {
              Optional<Long> incarnation = incarnation(node);
              return new Candidate(
                  new Host(node, incarnation.orElse(0L)),
                  fitness(partition, node),
                  liveness.isSuspect(node),
                  incarnation.isEmpty(),
                  metadata.isSparedHomes(node));
            })
        .sorted(Candidate.BEST_FIRST)
        .toList();
  }

  /** The partitions of a spared node go to its second and its last replica in turn. */
  private List<Integer> replicasInOrder(int partition) {
    DirectoryAssignment directory = generation.directory();
    List<Integer> replicas = directory.replicas(partition);
    int first = replicas.getFirst();
    IntStream earlier =
        IntStream.range(0, partition)
            .filter(other -> directory.replicas(other).getFirst() == first);
    return metadata.isSparedHomes(first) && earlier.count() % 2 == 1
        ? replicas.reversed()
        : replicas;
  }

  /** A new controller goes by the metadata until it hears from a node. */
  private Optional<Long> incarnation(int node) {
    return liveness
        .lastNodeReport(node)
        .map(NodeReport::incarnation)
        .or(
            () ->
                Stream.ofNullable(generation.ring().homes())
                    .flatMap(homes -> homes.involvedHosts())
                    .filter(host -> host.node() == node)
                    .map(Host::incarnation)
                    .findFirst());
  }

  /** A node that a new controller has yet to hear from counts as fit. */
  private Fitness fitness(int partition, int node) {
    DirectoryAssignment directory = generation.directory();
    int place = directory.replicas(partition).indexOf(node);
    if (liveness.isDown(node) || place < 0) {
      return Fitness.GONE;
    }
    if (isSilent.test(node)) {
      return Fitness.SILENT;
    }
    // A replica that lacks only the newest era has it in a moment.
    int stages =
        liveness
            .partition(node, generation.id(), partition)
            .map(replica -> replica.stagesOf(generation))
            .orElse(0);
    int needed = Math.max(directory.layout().firstLiveStage(), directory.retired() - 1);
    if (liveness.isUp(node) && stages < needed) {
      return Fitness.BEHIND;
    }
    // Only the serving generation's homes write their eras whatever room is left.
    if (generation.id() != metadata.forests().serving().id() && isPaused(partition, node)) {
      return Fitness.FULL;
    }
    if (isSlow.test(node)) {
      return Fitness.SLOW;
    }
    boolean handsOver = place >= ClusterMetadata.REPLICAS && generation.ring().hasLineup();
    return metadata.membership().isWorker(node) && !handsOver ? Fitness.FIT : Fitness.LEAVING;
  }

  private boolean isPaused(int partition, int node) {
    return liveness
        .partition(node, generation.id(), partition)
        .filter(NodeReport.Partition::paused)
        .isPresent();
  }
}
