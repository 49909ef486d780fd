package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node dies as a stage seals. A replay may seal at another point, and give other labels. */
@Tag("long")
class SealingIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** A tangle has three new entities to every four links. */
  private static final int LINKS_PER_STAGE = Ring.TINY_STAGE * 4 / 3;

  private static final double STAGES = 4.4;

  @Test
  void aSealOutlivesEachNodeThatHasAPartInIt() {
    Workload tangle = Traffic.TANGLE.of(6, (long) (STAGES * LINKS_PER_STAGE));
    try (var drill = new Drill(clusters, Ring.withTinyStages(6), tangle)) {
      drill.recorder.hireAnalysts(8);
      strike(drill, 1, status -> hosts(status).getFirst());
      strike(drill, 2, status -> hosts(status).getLast());
      strike(drill, 3, status -> Ring.serving(status).stages().get(2).keepers().getFirst());
      strike(drill, 4, status -> Role.CONTROL_LEADER.in(status).orElseThrow());
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      drill.finish();
    }
  }

  @Test
  void aBuilderMayDieWhenItIsAllButFull() {
    Workload tangle = Traffic.TANGLE.of(7, (long) (STAGES * LINKS_PER_STAGE));
    try (var drill = new Drill(clusters, Ring.withTinyStages(6), tangle)) {
      drill.recorder.hireAnalysts(8);
      for (int seal = 1; seal <= 2; seal++) {
        drill.recorder.sendUpTo((seal - 0.2) / STAGES, Pace.of(50_000));
        drill.recorder.sendUpTo((seal + 0.2) / STAGES, Pace.of(3_000));
        int stages = seal;
        Status status =
            drill.awaitStatus("a nearly full builder", seen -> fill(seen, stages - 1) > 0.92);
        assertThat(hosts(status)).as("stages when it was killed").hasSize(stages);
        killAndBringBack(drill, hosts(status).getLast());
      }
      drill.finish();
    }
  }

  /** The next stage is named before the seal has been copied, so that is the sign to strike. */
  private static void strike(Drill drill, int seal, Function<Status, Integer> victim) {
    drill.awaitWhole();
    drill.recorder.sendUpTo((seal + 0.3) / STAGES, Pace.of(15_000));
    Status status = drill.awaitStatus("seal " + seal, seen -> hosts(seen).size() > seal);
    killAndBringBack(drill, victim.apply(status));
  }

  private static void killAndBringBack(Drill drill, int victim) {
    drill.nodes.kill(victim);
    drill.awaitStatus("the loss", List.of(victim), status -> !status.nodes().get(victim).up());
    drill.recorder.audit(Freshness.FRESH);
    drill.bringBack(victim);
  }

  private static double fill(Status status, int index) {
    List<Status.Stage> stages = Ring.serving(status).stages();
    return index < stages.size()
        ? (double) stages.get(index).blocks() / stages.get(index).capacity()
        : 0;
  }

  private static List<Integer> hosts(Status status) {
    return Role.hosts(Ring.serving(status));
  }
}
