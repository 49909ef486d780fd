package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.history.Instruction;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes that stand still, and wake believing what they believed before. */
@Tag("long")
class PauseIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** Ratis, left to itself, shuts a server down that has stood still for 60 s. */
  private static final Duration LONG_PAUSE = Duration.ofSeconds(65);

  @Test
  void theNodeInEachRoleMayBePaused() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      for (Role role : Role.values()) {
        int victim = drill.find(role);
        drill.nodes.pause(victim);
        drill.awaitServiceWithout(victim);
        wake(drill, victim);
      }
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      drill.finish();
    }
  }

  @Test
  void aLeaderThatSleepsThroughAMinuteAndACutWakesHarmless() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      int victim = drill.find(Role.CONTROL_LEADER);
      drill.nodes.pause(victim);
      drill.awaitServiceWithout(victim);
      Instruction cut = drill.cut();
      drill.watch(LONG_PAUSE, () -> drill.awaitProgress(List.of(victim)));
      assertThat(drill.look(cut).purged()).as("purged, with a member asleep").isFalse();
      wake(drill, victim);
      drill.awaitPurged(cut);
      drill.finish();
    }
  }

  /** The questions wait in its sockets, so it meets them before it hears any news. */
  private static void wake(Drill drill, int node) {
    drill.recorder.interrogate(node);
    drill.nodes.resume(node);
    drill.recorder.interrogate(node);
  }
}
