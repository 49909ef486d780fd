package io.ringstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.simulation.EventCounts.Event;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;

/** A few seeds for every build. {@code .ci/run} goes through thousands. */
class SimulationTest {
  private static final int SEEDS_AT_ONCE = 24;
  private static final int MAX_SEEDS = 240;

  @Test
  void everyPromiseIsKeptWhileStagesSealAndRetireAndNodesFail() {
    var unseen =
        EnumSet.of(
            Event.SEAL,
            Event.NEW_RING_EPOCH,
            Event.ROUND_THROUGH_HUBS,
            Event.ROUND_OVER_GRID,
            Event.HELD_LOOKUP,
            Event.GROWTHS_SUMMED,
            Event.HOME_SWITCHED,
            Event.JOINED_COPY_SERVES,
            Event.ERA_RUNS_COMPARED,
            Event.STAGE_RETIRED,
            Event.REPLICA_REPAIRED,
            Event.PATH_ON_DISK,
            Event.CUT_DONE,
            Event.CRASH_IN_PURGE,
            Event.INDEX_COPIED,
            Event.LINKS_HELD,
            Event.CUT_OVER_ITS_LIMIT,
            Event.SNAPSHOT_JUMP,
            Event.PARTITION,
            Event.POWER_LOSS);

    // Any change to the nodes' messages changes what a seed brings, and some events are rare.
    for (int first = 1; first < MAX_SEEDS && !unseen.isEmpty(); first += SEEDS_AT_ONCE) {
      var seeds = new Seeds(first, first + SEEDS_AT_ONCE - 1);
      assertThat(seeds.failures()).isEmpty();
      unseen.retainAll(seeds.histogram().neverSeen());
    }

    assertThat(unseen).as("the events that no seed brought").isEmpty();
  }

  @Test
  void soItIsWhenBatchesPassTheIngestPipeline() {
    var seeds = new Seeds(3_000_001, 3_000_004);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.histogram().neverSeen()).doesNotContain(Event.BATCH_REPEATED);
  }

  @Test
  void soItIsWhileHeadsAndStagesAreTakenOver() {
    var seeds = new Seeds(World.FIRST_SEED_WITH_TAKEOVERS, World.FIRST_SEED_WITH_TAKEOVERS + 7);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.histogram().neverSeen())
        .doesNotContain(Event.STAGE_TAKEN_OVER, Event.HEAD_TAKEN_OVER);
  }

  @Test
  void soItIsWhenTheNamesOfUndoneRoundsAreLinkedAgain() {
    var seeds = new Seeds(UndoneRounds.FIRST_SEED, UndoneRounds.FIRST_SEED + 3);

    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.histogram().neverSeen()).doesNotContain(Event.HEAD_TAKEN_OVER);
  }

  @Test
  void soItIsWhenSmallJobsStartFromTheTableOfPairsAndEachStepIsStruck() {
    var seen = new EventCounts();
    for (int run = 0; run < MAX_SEEDS && !seen.neverSeenOfSmallJobs().isEmpty(); run += 8) {
      long first = World.FIRST_SEED_WITH_SMALL_JOBS + run;
      var seeds = new Seeds(first, first + 7);
      assertThat(seeds.failures()).isEmpty();
      seen.add(seeds.histogram());
    }

    assertThat(seen.neverSeenOfSmallJobs()).isEmpty();
  }

  @Test
  void aSeedReplaysItsRunExactlyWhetherOrNotAnyoneListens() {
    long trace = Simulation.run(3, null).trace();
    assertThat(Simulation.run(3, _ -> {}).trace()).isEqualTo(trace);
    assertThat(Simulation.run(2, null).trace()).isNotEqualTo(trace);
  }
}
