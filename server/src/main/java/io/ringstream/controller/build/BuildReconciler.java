package io.ringstream.controller.build;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.BuildProgress;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobStep;
import io.ringstream.platform.loop.LoopRpc;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each new generation a base, by a bulk build. Only two facts of a build are committed: its
 * positions at the start, and its result at the end. One build runs at a time.
 */
public final class BuildReconciler implements BuildStatus.Source {
  private static final Logger LOG = LoggerFactory.getLogger(BuildReconciler.class);

  private final LoopRpc endpoint;
  private final NodeLiveness liveness;
  private @Nullable BuildCoordinator coordinator;

  public BuildReconciler(LoopRpc endpoint, NodeLiveness liveness) {
    this.endpoint = endpoint;
    this.liveness = liveness;
  }

  /** It must come after whatever starts a generation, and before the generation is placed. */
  public void reconcile(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration building = metadata.building();
    if (building == null) {
      return;
    }
    Optional<Integer> full = of(building).flatMap(BuildCoordinator::nodeWithoutRoom);
    if (full.isPresent()) {
      // A ring needs room only for the forest itself, so a full disk can still be cut.
      LOG.warn(
          "Node {} has no room for the spill files of generation {}, so its links go through a ring instead, which is slower",
          full.get(),
          building.id());
      pendingState.revise(metadata.building(building.jobsThrough()));
      return;
    }
    DirectoryAssignment directory = building.directory();
    if (directory.base() == null && directory.partitions().isEmpty()) {
      ForestBase unbuilt = ForestBase.unbuilt(pendingState.positions());
      pendingState.revise(metadata.with(building.with(directory.withBase(unbuilt))));
    }
    of(building)
        .flatMap(BuildCoordinator::base)
        .ifPresent(base -> commit(pendingState, building, base));
  }

  /** Acts on committed metadata. It must be called after each change, and regularly. */
  public void drive(ClusterMetadata metadata) {
    ForestGeneration next =
        metadata.generations().stream()
            .filter(generation -> generation.directory().awaitsBase())
            .filter(generation -> !generation.directory().partitions().isEmpty())
            .findFirst()
            .orElse(null);
    if (next == null || of(next).isEmpty()) {
      stop();
    }
    if (next != null) {
      if (coordinator == null) {
        coordinator = new BuildCoordinator(endpoint, liveness, metadata, next);
      }
      coordinator.update(metadata, next);
    }
  }

  /** The nodes go on with their tasks, and the next controller takes those over. */
  public void stop() {
    if (coordinator != null) {
      coordinator.close();
      coordinator = null;
    }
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
      LOG.info(
          "The base of generation {} is built, with {} links and {} entities",
          generation.id(),
          base.links(),
          base.totals().entities());
      ForestGeneration next =
          earlier.isBuilt() ? generation.restartedFrom(generation.base()) : generation;
      pendingState.revise(pendingState.metadata().with(next.with(next.directory().withBase(base))));
    }
  }

  private Optional<BuildCoordinator> of(ForestGeneration generation) {
    return Optional.ofNullable(coordinator)
        .filter(
            build ->
                build.generationId() == generation.id() && generation.directory().awaitsBase());
  }
}
