package io.ringstream.controller.build;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.api.Status;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.forest.ForestTotals;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.TableFold;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.watch.WatchState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which builds have a table of pairs, and when a fold gives way. One node has 1,000 links. */
class FoldsTest {
  private static final long LINKS = 1_000;

  private static final Duration FOLD_EVERY = Duration.ofMinutes(10);

  private long nowMillis;
  private final NodeLiveness liveness = new NodeLiveness(() -> nowMillis);
  private final HeadReportTracker rings = new HeadReportTracker(() -> nowMillis);
  private final FoldPlanner planner = new FoldPlanner(FOLD_EVERY, rings);
  private final BackgroundFolds folds =
      new BackgroundFolds(planner, liveness, rings, _ -> false, () -> nowMillis);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          src == 'a';                       100; true
          sensor == 's' && !('x' in tags);  100; true
          src == 'a';                       500; false
          'x' in tags;                      100; false
          false;                            100; false
          """)
  void aCutFollowsTheTableIfItCanAndThatPays(String cel, long entities, boolean follows) {
    ClusterMetadata metadata =
        serving(entities).with(cut(cel).in(new JobRecord.Running())).building(1);

    ForestGeneration planned = planner.plan(stateOf(metadata, LINKS), nextIn(metadata));

    assertThat(planned.directory().fold() != null).isEqualTo(follows);
  }

  @ParameterizedTest
  @CsvSource({"500, 600, true", "100, 5000, false"})
  void aFoldGoesByTheLinksSoFarAndNotByTheLastCheckpoint(
      long entitiesAtCheckpoint, long entitiesNow, boolean begins) {
    ClusterMetadata metadata = serving(entitiesAtCheckpoint);
    ForestGeneration serving = metadata.forests().serving();
    long links = 10 * LINKS;
    nowMillis += FOLD_EVERY.toMillis();
    var reached =
        new RingCheckpoint(
            1, new long[] {links}, links, JobMatchCounts.NONE, totals(entitiesNow), List.of());
    rings.heard(serving.ringEpochId(), reached, 1);
    liveness.heard(0, wholeWith(serving));

    assertThat(foldsOn(metadata, links)).isEqualTo(begins);
  }

  @Test
  void aFoldGoesOnAtTheUsualRateAndGivesWayToABurst() {
    assertThat(foldsOn(folding(), LINKS)).isTrue();
    nowMillis += 5_000;
    assertThat(foldsOn(folding(), LINKS + 5_000)).isTrue();
    nowMillis += 5_000;
    assertThat(foldsOn(folding(), LINKS + 5_000 + 50_000)).isFalse();
  }

  @Test
  void aFoldGivesWayToAJob() {
    assertThat(foldsOn(folding().with(cut("src == 'a'")), LINKS)).isFalse();
  }

  private boolean foldsOn(ClusterMetadata metadata, long saved) {
    NextControllerState state = stateOf(metadata, saved);
    folds.reconcile(state);
    return state.metadata().isFolding();
  }

  private static ClusterMetadata folding() {
    ClusterMetadata metadata = serving(100).building(0);
    return metadata.with(FoldPlanner.withTable(metadata, nextIn(metadata), new long[] {LINKS}));
  }

  private static ForestGeneration nextIn(ClusterMetadata metadata) {
    return requireNonNull(metadata.forests().building());
  }

  private static ClusterMetadata serving(long entities) {
    ClusterMetadata metadata = TestMetadata.laidOut(1, 0);
    var base =
        new ForestBase(
            new long[] {LINKS},
            LINKS,
            JobMatchCounts.NONE,
            totals(entities),
            1,
            new TableFold(null));
    ForestGeneration old = metadata.forests().serving();
    return metadata.with(
        old.with(old.directory().withBase(base).withRetired(1, 0))
            .restartedFrom(base.checkpoint()));
  }

  private static ForestTotals totals(long entities) {
    return new ForestTotals(1, entities, entities, 0, 1, List.of(entities));
  }

  private static NodeReport wholeWith(ForestGeneration serving) {
    var partition = new NodeReport.Partition(serving.id(), 0, 1, 0, false);
    return new NodeReport(
        1,
        1,
        new NodeReport.Disk(0, false),
        4,
        0,
        List.of(),
        List.of(),
        List.of(partition),
        Status.Delays.NONE);
  }

  private static JobRecord cut(String cel) {
    var spec =
        new JobSpec(
            Job.Kind.CUT, "cut", cel, PredicateCompiler.compile(cel, Instant.EPOCH), null, "a", 0);
    return new JobRecord(1, spec, 1, new long[] {LINKS}, new JobRecord.Queued());
  }

  private static NextControllerState stateOf(ClusterMetadata metadata, long saved) {
    var empty = ControllerState.Ledger.empty(1);
    var ledger =
        new ControllerState.Ledger(
            1, new long[] {saved}, empty.stamps(), Map.of(), empty.acknowledged(), null);
    return new NextControllerState(
        new ControllerState(1, metadata, ledger, List.of(), WatchState.EMPTY));
  }
}
