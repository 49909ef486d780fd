package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.history.Instruction;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes that die, with or without their unsynced writes, and come back. */
@Tag("long")
class KillIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void theNodeInEachRoleMayBeKilled() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      for (Role role : Role.values()) {
        int victim = drill.find(role);
        drill.nodes.kill(victim);
        drill.awaitServiceWithout(victim);
        drill.bringBack(victim);
      }
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      assertThat(drill.nodes.logged("begins term")).as("takeovers").isPositive();
      drill.finish();
    }
  }

  @Test
  void powerMayFailOnOneNodeOrOnAllAtOnce() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      for (Role role : List.of(Role.CONTROL_LEADER, Role.BUILDER)) {
        int victim = drill.find(role);
        drill.nodes.kill(victim);
        assertThat(drill.nodes.loseUnsyncedWrites(victim)).isPositive();
        drill.bringBack(victim);
      }
      loseAllPower(drill);
      Instruction cut = drill.routine.nextCut();
      drill.recorder.job(cut);
      loseAllPower(drill);
      drill.awaitDone(cut);
      drill.cut();
      loseAllPower(drill);
      drill.finish();
    }
  }

  private static void loseAllPower(Drill drill) {
    drill.nodes.killAll();
    int lost = drill.nodes.all().stream().mapToInt(drill.nodes::loseUnsyncedWrites).sum();
    assertThat(lost).as("unsynced writes").isPositive();
    drill.nodes.restartAll();
    drill.awaitProgress(List.of());
  }
}
