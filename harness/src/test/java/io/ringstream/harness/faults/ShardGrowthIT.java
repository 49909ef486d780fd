package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.history.Instruction;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Shards are added under load, while nodes crash, and a lost node's replicas are then copied by
 * many.
 */
@Tag("long")
class ShardGrowthIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void shardsGrowAmidACutAndCrashesAndSeveralNodesThenRepairALoss() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES.withSetting("replace-after=15s"))) {
      int controller = drill.find(Role.CONTROL_LEADER);
      Instruction cut = drill.routine.nextCut();
      drill.recorder.job(cut);
      drill.client().growShards(7);
      drill.nodes.kill(controller);
      drill.bringBack(controller);
      drill.awaitDone(cut);

      drill.awaitHealthy();
      drill.client().growShards(10);
      drill.nodes.killAll();
      drill.nodes.restartAll();
      drill.awaitHealthy();
      drill.client().awaitOpenShards(10);

      Status before = drill.awaitStatus("a whole cluster", Status::whole);
      List<Integer> gone = List.of(4);
      drill.nodes.wipe(4);
      Status after =
          drill.awaitStatus(
              "three copies of everything",
              gone,
              status -> RepairIT.hasAllCopiesWithout(gone, status));
      assertThat(after.shards().stream().flatMap(shard -> joiners(before, shard)).distinct())
          .hasSizeGreaterThan(2);

      drill.bringBack(4);
      drill.awaitPurged(cut);
      drill.finish();
    }
  }

  private static Stream<Integer> joiners(Status before, Status.Shard shard) {
    return shard.members().stream()
        .filter(node -> !before.shards().get(shard.id()).members().contains(node));
  }
}
