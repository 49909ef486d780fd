package io.ringstream.controller.build;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.TableFold;
import io.ringstream.platform.codec.FeatureLevels;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a new base has a table of pairs. Making a table from all links takes longer than
 * a build without one, so only a fold in spare time does that, and jobs carry its table on.
 *
 * @param foldEvery the least time from one build to a fold, or null if no base is to have a table
 */
public record FoldPlanner(@Nullable Duration foldEvery, HeadReportTracker rings) {
  /**
   * With fewer links for each entity, the table is about as large as they are, and saves nothing.
   */
  private static final int MIN_LINKS_PER_ENTITY = 3;

  boolean isFoldDue(long millisSinceBuild) {
    return foldEvery != null && millisSinceBuild >= foldEvery.toMillis();
  }

  boolean wantsTable(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration serving = metadata.forests().serving();
    // An idle ring ends no era, so its last checkpoint can stay far behind it for good.
    RingCheckpoint reached = rings.progress(serving).orElse(pendingState.checkpoint(serving));
    return foldEvery != null
        && metadata.featureLevel() >= FeatureLevels.THIRD
        && metadata.inheritance().migration().areLinksFinal()
        && !metadata.wantsNewForest()
        && reached.links() >= MIN_LINKS_PER_ENTITY * reached.totals().entities();
  }

  /** The new generation, with a base to build from the links saved so far. */
  ForestGeneration plan(NextControllerState pendingState, ForestGeneration next) {
    ClusterMetadata metadata = pendingState.metadata();
    long[] positions = pendingState.positions();
    boolean followsTable =
        !next.isOfView()
            && !metadata.isReplacingForest()
            && wantsTable(pendingState)
            && metadata.forests().serving().directory().fold() != null
            && JobChanges.of(metadata, next).isPresent();
    return followsTable ? withTable(metadata, next, positions) : withoutTable(next, positions);
  }

  static ForestGeneration withoutTable(ForestGeneration next, long[] positions) {
    return next.with(next.directory().withBase(ForestBase.unbuilt(positions)));
  }

  /** It starts from the serving table if there is one, and then lies on the same nodes. */
  static ForestGeneration withTable(
      ClusterMetadata metadata, ForestGeneration next, long[] positions) {
    ForestGeneration serving = metadata.forests().serving();
    DirectoryAssignment served = serving.directory();
    if (served.fold() == null) {
      return next.with(
          next.directory().withBase(ForestBase.unbuilt(positions, new TableFold(null))));
    }
    ForestBase base = requireNonNull(served.base());
    var earlier =
        new TableFold.Earlier(
            serving.id(), base.positions(), base.links(), base.totals().entities());
    return next.begunAt(LongStream.of(positions).sum())
        .with(
            next.directory()
                .withBase(ForestBase.unbuilt(positions, new TableFold(earlier)))
                .withEras()
                .withPartitions(
                    IntStream.range(0, served.partitions().size())
                        .mapToObj(served::target)
                        .toList()));
  }
}
