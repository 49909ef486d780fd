package io.ringstream.controller.build;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.BuildProgress;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.GenerationState;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobStep;
import io.ringstream.metadata.ViewMemory;
import io.ringstream.platform.loop.LoopRpc;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each new generation a base, by a bulk build. Only two facts of a build are committed: its
 * positions at the start, and its result at the end. The builds of all forests run their first step
 * together, so that they can share its reads. After that the views take turns.
 */
public final class BuildReconciler implements BuildStatus.Source {
  private static final Logger LOG = LoggerFactory.getLogger(BuildReconciler.class);

  private final LoopRpc endpoint;
  private final NodeLiveness liveness;
  private final FoldPlanner planner;
  private final Map<Long, BuildCoordinator> coordinators = new TreeMap<>();

  /** The generations of views whose later steps may run now. */
  private final Set<Long> turns = new HashSet<>();

  public BuildReconciler(LoopRpc endpoint, NodeLiveness liveness, FoldPlanner planner) {
    this.planner = planner;
    this.endpoint = endpoint;
    this.liveness = liveness;
  }

  /** It must come after whatever starts a generation, and before the generation is placed. */
  public void reconcile(NextControllerState pendingState) {
    for (Forest forest : pendingState.metadata().forests().byView().values()) {
      if (forest.building() != null) {
        reconcile(pendingState, forest.building());
      }
    }
  }

  private void reconcile(NextControllerState pendingState, ForestGeneration building) {
    ClusterMetadata metadata = pendingState.metadata();
    Optional<Integer> full = nodeWithoutRoom(building);
    Optional<String> obstacle =
        of(building)
            .flatMap(BuildCoordinator::obstacleToTable)
            .or(() -> full.map(node -> "node " + node + " has no room for it"));
    if (building.directory().fold() != null && obstacle.isPresent()) {
      LOG.info(
          "Generation {} cannot keep the table of pairs, since {}. So all links are read",
          building.id(),
          obstacle.get());
      ClusterMetadata again = metadata.building(building.jobsThrough());
      ForestGeneration plain = requireNonNull(again.forests().building());
      pendingState.revise(again.with(FoldPlanner.withoutTable(plain, pendingState.positions())));
      return;
    }
    if (full.isPresent() && !building.isOfView()) {
      // A ring needs room only for the forest itself, so a full disk can still be cut.
      LOG.warn(
          "Node {} has no room for the spill files of generation {}, so its links go through a ring instead, which is slower",
          full.get(),
          building.id());
      pendingState.revise(metadata.building(building.jobsThrough()));
      return;
    }
    DirectoryAssignment directory = building.directory();
    if (building.state() == GenerationState.NEW && directory.base() == null) {
      pendingState.revise(metadata.with(planner.plan(pendingState, building)));
    }
    of(building)
        .flatMap(BuildCoordinator::base)
        .ifPresent(base -> commit(pendingState, building, base));
  }

  /** Acts on committed metadata. It must be called after each change, and regularly. */
  public void drive(ClusterMetadata metadata) {
    var ended = new HashSet<>(coordinators.keySet());
    for (ForestGeneration next : metadata.forests().builds()) {
      GenerationState state = next.state();
      if (state == GenerationState.BUILDING_BASE || state == GenerationState.COPYING_BASE) {
        ended.remove(next.id());
        coordinators
            .computeIfAbsent(
                next.id(),
                id -> new BuildCoordinator(endpoint, liveness, metadata, next, () -> takeTurn(id)))
            .update(metadata, next);
      }
    }
    ended.forEach(id -> requireNonNull(coordinators.remove(id)).close());
  }

  /** A node that has no room for the spill files of that generation's build. */
  public Optional<Integer> nodeWithoutRoom(ForestGeneration generation) {
    return of(generation).flatMap(BuildCoordinator::nodeWithoutRoom);
  }

  Optional<BuildPlan.Exported> exported(ForestGeneration build) {
    return of(build).flatMap(BuildCoordinator::exported);
  }

  /** An estimate for all nodes together, or 0 if the generation has no build. */
  public long expectedSpillBytes(ForestGeneration generation) {
    return of(generation)
        .flatMap(BuildCoordinator::estimate)
        .map(BuildEstimate::spillBytes)
        .orElse(0L);
  }

  /** What the generation's jobs matched, once its build has read all links. */
  public Optional<JobMatchCounts> finalCounts(ForestGeneration generation) {
    return Optional.ofNullable(generation.directory().base())
        .filter(ForestBase::isBuilt)
        .map(ForestBase::counts)
        .or(
            () ->
                of(generation)
                    .flatMap(BuildCoordinator::estimate)
                    .filter(BuildEstimate::hasReadAll)
                    .map(BuildEstimate::counts));
  }

  /** The nodes go on with their tasks, and the next controller takes those over. */
  public void stop() {
    coordinators.values().forEach(BuildCoordinator::close);
    coordinators.clear();
  }

  @Override
  public Optional<BuildStatus> statusOf(ForestGeneration generation) {
    var unstarted = new BuildProgress(JobStep.READING, 0, generation.earlierLinks());
    return of(generation)
        .flatMap(BuildCoordinator::status)
        .or(() -> Optional.of(new BuildStatus(unstarted, JobMatchCounts.NONE)))
        .filter(_ -> generation.directory().awaitsBase());
  }

  /** If an earlier result was committed, a new ring epoch makes the replicas drop its files. */
  private static void commit(
      NextControllerState pendingState, ForestGeneration generation, ForestBase base) {
    ForestBase earlier = requireNonNull(generation.directory().base());
    if (!earlier.isBuilt() || earlier.digest() != base.digest()) {
      LOG.debug(
          "The base of generation {} is built, with {} links and {} entities",
          generation.id(),
          base.links(),
          base.totals().entities());
      ForestGeneration next =
          earlier.isBuilt() ? generation.restartedFrom(generation.base()) : generation;
      pendingState.revise(pendingState.metadata().with(next.with(next.directory().withBase(base))));
    }
  }

  private boolean takeTurn(long generation) {
    if (!ForestGeneration.isOfView(generation)) {
      return true;
    }
    turns.removeIf(id -> !coordinators.containsKey(id) || coordinators.get(id).base().isPresent());
    return turns.contains(generation)
        || (turns.size() < ViewMemory.BUILDS_AT_ONCE && turns.add(generation));
  }

  private Optional<BuildCoordinator> of(ForestGeneration generation) {
    return Optional.ofNullable(coordinators.get(generation.id()))
        .filter(_ -> generation.directory().awaitsBase());
  }
}
