package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.workload.Traffic;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node dies as a stage seals. A replay may seal at another point, and give other labels. */
@Tag("long")
class SealingIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** An era has about 53,000 new names, or fewer on slow nodes. */
  private static final ClusterSpec SPEC = ClusterSpec.ofNodes(6).withForestMemory("17m");

  /** Enough to end an era, since a tangle has three new entities to every four links. */
  private static final int LINKS_PER_STRIKE = 80_000;

  private static final int STRIKES = 5;

  @Test
  void aSealOutlivesEachNodeThatHasAPartInIt() {
    try (var drill = new Drill(clusters, SPEC, Traffic.TANGLE.of(6, STRIKES * LINKS_PER_STRIKE))) {
      drill.recorder.hireAnalysts(8);
      strike(drill, 1, (full, _) -> full.host());
      strike(drill, 2, (_, status) -> Ring.builder(status).host());
      strike(drill, 3, (_, status) -> Role.HOME.in(status).orElseThrow());
      strike(drill, 4, (_, status) -> Role.CONTROL_LEADER.in(status).orElseThrow());
      strike(drill, 5, (_, status) -> Role.HEAD.in(status).orElseThrow());
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      drill.finish();
    }
  }

  /** The homes write the era's names meanwhile, and none of those files may count afterwards. */
  @Test
  void aBuilderMayDieWithAFullEraThatOnlyItHas() {
    try (var drill = new Drill(clusters, SPEC, Traffic.TANGLE.of(7, STRIKES * LINKS_PER_STRIKE))) {
      drill.recorder.hireAnalysts(8);
      for (int strike = 1; strike <= 2; strike++) {
        drill.awaitHealthy();
        drill.nodes.pauseNextAt("write *.export.tmp");
        drill.recorder.sendUpTo((double) strike / STRIKES, Pace.of(15_000));
        killAndBringBack(drill, drill.nodes.awaitPaused());
        drill.recorder.awaitSent((double) strike / STRIKES);
      }
      drill.finish();
    }
  }

  /** The next stage is named before the head seals, so that is the sign to strike. */
  private static void strike(
      Drill drill, int strike, BiFunction<Status.Stage, Status, Integer> victim) {
    Status.Stage sealing = drill.serving().stages().getLast();
    drill.recorder.sendUpTo((double) strike / STRIKES, Pace.of(15_000));
    Status status =
        drill.awaitStatus("a seal", seen -> Ring.builder(seen).index() > sealing.index());
    killAndBringBack(drill, victim.apply(sealing, status));
    drill.recorder.awaitSent((double) strike / STRIKES);
  }

  private static void killAndBringBack(Drill drill, int victim) {
    drill.nodes.kill(victim);
    drill.awaitStatus("the loss", List.of(victim), status -> !status.nodes().get(victim).up());
    drill.recorder.audit(Freshness.FRESH);
    drill.bringBack(victim);
  }
}
