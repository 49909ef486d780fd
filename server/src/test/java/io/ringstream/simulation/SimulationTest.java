package io.ringstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.simulation.EventCounts.Event;
import org.junit.jupiter.api.Test;

/** A few seeds for every build. {@code .ci/run} goes through thousands. */
class SimulationTest {
  @Test
  void everyPromiseIsKeptWhileStagesSealAndRetireAndNodesFail() {
    var seeds = new Seeds(1, 24);
    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.histogram().neverSeen())
        .doesNotContain(
            Event.SEAL,
            Event.NEW_RING_EPOCH,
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
  }

  @Test
  void aSeedReplaysItsRunExactlyWhetherOrNotAnyoneListens() {
    long trace = Simulation.run(3, null).trace();
    assertThat(Simulation.run(3, _ -> {}).trace()).isEqualTo(trace);
    assertThat(Simulation.run(2, null).trace()).isNotEqualTo(trace);
  }
}
