package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node dies as a stage seals. A replay may seal at another point, and give other labels. */
@Tag("long")
class SealingIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** A stage holds about 70,000 entities. */
  private static final ClusterSpec SPEC = ClusterSpec.ofNodes(6).withForestMemory("17m");

  /** A tangle has three new entities to every four links. */
  private static final int LINKS_PER_STAGE = 70_000 * 4 / 3;

  private static final double STAGES = 4.4;

  @Test
  void aSealOutlivesEachNodeThatHasAPartInIt() {
    Workload tangle = Traffic.TANGLE.of(6, (long) (STAGES * LINKS_PER_STAGE));
    try (var drill = new Drill(clusters, SPEC, tangle)) {
      drill.recorder.hireAnalysts(8);
      strike(drill, 1, (full, _) -> full.host());
      strike(drill, 2, (_, status) -> Ring.builder(status).host());
      strike(drill, 3, (full, _) -> full.keepers().getFirst());
      strike(drill, 4, (_, status) -> Role.CONTROL_LEADER.in(status).orElseThrow());
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      drill.finish();
    }
  }

  @Test
  void aBuilderMayDieWhenItIsAllButFull() {
    Workload tangle = Traffic.TANGLE.of(7, (long) (STAGES * LINKS_PER_STAGE));
    try (var drill = new Drill(clusters, SPEC, tangle)) {
      drill.recorder.hireAnalysts(8);
      for (int seal = 1; seal <= 2; seal++) {
        drill.recorder.sendUpTo((seal - 0.2) / STAGES, Pace.of(50_000));
        drill.recorder.sendUpTo((seal + 0.2) / STAGES, Pace.of(3_000));
        int stages = seal;
        Status status =
            drill.awaitStatus("a nearly full builder", seen -> fill(seen, stages - 1) > 0.92);
        assertThat(Ring.builder(status).index()).as("when it was killed").isEqualTo(stages - 1);
        killAndBringBack(drill, Ring.builder(status).host());
      }
      drill.finish();
    }
  }

  /** The next stage is named before the seal has been copied, so that is the sign to strike. */
  private static void strike(
      Drill drill, int seal, BiFunction<Status.Stage, Status, Integer> victim) {
    drill.awaitHealthy();
    Status.Stage sealing = Ring.builder(drill.awaitStatus("a whole cluster", Status::whole));
    assertThat(sealing.index()).as("the builder").isEqualTo(seal - 1);
    drill.recorder.sendUpTo((seal + 0.3) / STAGES, Pace.of(15_000));
    Status status = drill.awaitStatus("seal " + seal, seen -> Ring.builder(seen).index() >= seal);
    killAndBringBack(drill, victim.apply(sealing, status));
  }

  private static void killAndBringBack(Drill drill, int victim) {
    drill.nodes.kill(victim);
    drill.awaitStatus("the loss", List.of(victim), status -> !status.nodes().get(victim).up());
    drill.recorder.audit(Freshness.FRESH);
    drill.bringBack(victim);
  }

  private static double fill(Status status, int index) {
    Status.Stage builder = Ring.builder(status);
    return builder.index() == index ? (double) builder.blocks() / builder.capacity() : 0;
  }
}
