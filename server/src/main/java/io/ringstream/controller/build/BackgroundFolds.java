package io.ringstream.controller.build;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.PausedForests;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.StoredExport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Folds new links into the table of pairs while the cluster is calm, so that a job finds few. A
 * fold is a generation for no job. It is dropped as soon as anything else needs the nodes.
 */
public final class BackgroundFolds {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundFolds.class);

  /**
   * A fold writes the whole forest again, so it waits for one new link to this many bytes of that.
   * Its cost for each link then does not grow with the forest.
   */
  private static final int FOREST_BYTES_PER_NEW_LINK = 128;

  /** For each worker. That is four times a large desk's usual rate, and a seventh of a scan's. */
  private static final long BURST_LINKS_PER_SECOND = 2_000;

  private static final long RATE_MILLIS = 5_000;

  private final FoldPlanner planner;
  private final NodeLiveness liveness;
  private final HeadReportTracker rings;
  private final Predicate<ForestGeneration> isLost;
  private final LongSupplier clock;
  private long lastBuildMillis;
  private long ratedMillis;
  private long ratedPositions = -1;
  private boolean isBurst;

  public BackgroundFolds(
      FoldPlanner planner,
      NodeLiveness liveness,
      HeadReportTracker rings,
      Predicate<ForestGeneration> isLost,
      LongSupplier clock) {
    this.planner = planner;
    this.liveness = liveness;
    this.rings = rings;
    this.isLost = isLost;
    this.clock = clock;
    this.lastBuildMillis = clock.getAsLong();
  }

  public void reconcile(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    long positions = LongStream.of(pendingState.positions()).sum();
    noteRate(positions, metadata.membership().workers().size());
    ForestGeneration building = metadata.forests().building();
    if (building != null) {
      lastBuildMillis = clock.getAsLong();
      if (metadata.isFolding()) {
        advance(pendingState, building);
      }
    } else if (isDue(metadata, positions) && mayRun(pendingState) && isWhole(metadata)) {
      ClusterMetadata next = metadata.building(metadata.forests().serving().jobsThrough());
      ForestGeneration fold = requireNonNull(next.forests().building());
      LOG.info("Generation {} folds the new links into the table of pairs", fold.id());
      pendingState.revise(next.with(FoldPlanner.withTable(next, fold, pendingState.positions())));
    }
  }

  private void advance(NextControllerState pendingState, ForestGeneration fold) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration serving = metadata.forests().serving();
    if (!mayRun(pendingState)
        || isLost.test(fold)
        || new PausedForests(liveness).blockingNode(fold).isPresent()) {
      LOG.info("The fold of generation {} gives way, and is tried again later", fold.id());
      pendingState.revise(metadata.withGenerations(serving, null));
    } else if (rings.mayTakeOver(fold, serving, pendingState.ringWatermark())) {
      LOG.info("Generation {} replaces generation {}", fold.id(), serving.id());
      pendingState.revise(metadata.withGenerations(fold.withFloor(pendingState.watermark()), null));
    }
  }

  private boolean isDue(ClusterMetadata metadata, long positions) {
    if (!planner.isFoldDue(clock.getAsLong() - lastBuildMillis)) {
      return false;
    }
    ForestGeneration serving = metadata.forests().serving();
    ForestBase base = serving.directory().base();
    if (base == null || base.fold() == null) {
      return positions > 0;
    }
    long folded = LongStream.of(base.positions()).sum();
    int copies = Math.min(ClusterMetadata.REPLICAS, metadata.membership().workers().size());
    return positions - folded > liveness.bytesOf(serving) / copies / FOREST_BYTES_PER_NEW_LINK;
  }

  private boolean mayRun(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration serving = metadata.forests().serving();
    return planner.wantsTable(pendingState)
        && metadata.jobs().current().isEmpty()
        && metadata.forests().exports().stream().allMatch(StoredExport::hasEnded)
        && !isBurst
        && !isLost.test(serving);
  }

  private boolean isWhole(ClusterMetadata metadata) {
    ForestGeneration serving = metadata.forests().serving();
    return rings.progress(serving).isPresent()
        && liveness.hasAllReplicas(serving)
        && metadata.membership().workers().stream().allMatch(liveness::isReady)
        && (metadata.restore() == null || !metadata.restore().lacksLinks());
  }

  /** A new controller knows of no burst until it has watched for a while. */
  private void noteRate(long positions, int workers) {
    long millis = clock.getAsLong() - ratedMillis;
    if (ratedPositions < 0 || millis >= RATE_MILLIS) {
      isBurst =
          ratedPositions >= 0
              && (positions - ratedPositions) * 1_000 > BURST_LINKS_PER_SECOND * workers * millis;
      ratedMillis = clock.getAsLong();
      ratedPositions = positions;
    }
  }
}
