package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Power cuts that tear writes, land pages out of order and take back names. */
@Tag("long")
class PowerCutIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final String SHARD_LOG = "sync */shard-*/log_inprogress_*";
  private static final String CONTROL_LOG = "sync */control/*/log_inprogress_*";

  private final Random random = new Random(1);
  private final List<PowerCut.Losses> losses = new ArrayList<>();

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {1, 3, 5})
  void nothingAcknowledgedIsLost(int nodes) {
    ClusterSpec spec = Saboteur.notingNames(ClusterSpec.ofNodes(nodes).withForestMemory("16m"));
    try (var drill = Drill.underLoad(clusters, spec)) {
      killAllAt(drill, SHARD_LOG);
      cutPowerAndRestart(drill);

      // What a killed process left unsynced is still lost, unless its successor has synced it.
      killAllAt(drill, SHARD_LOG);
      restart(drill);
      killAllAt(drill, CONTROL_LOG);
      cutPowerAndRestart(drill);

      Instruction cut = drill.routine.nextCut();
      drill.recorder.job(cut);
      killAllAt(drill, "sync */log/*/current");
      cutPowerAndRestart(drill);
      drill.awaitDone(cut);

      assertThat(losses)
          .flatMap(PowerCut.Losses::files)
          .anyMatch(file -> file.matches("/shard-.*/log_inprogress_.*"))
          .anyMatch(file -> file.matches("/control/.*/log_inprogress_.*"));
      assertThat(losses).flatMap(PowerCut.Losses::folders).isNotEmpty();
      assertThat(drill.nodes.logged("is damaged")).as("files taken for damaged").isZero();
      drill.finish();
    }
  }

  /** Syncs are slow at the end, so that the other nodes are in the middle of writes too. */
  private static void killAllAt(Drill drill, String call) {
    drill.nodes.all().forEach(node -> drill.nodes.slowSyncs(node, true));
    drill.nodes.pauseNextAt(call);
    drill.nodes.awaitPaused();
    Await.sleep(Duration.ofMillis(100));
    drill.nodes.killAll();
    drill.nodes.all().forEach(node -> drill.nodes.slowSyncs(node, false));
  }

  private void cutPowerAndRestart(Drill drill) {
    drill.nodes.all().forEach(node -> losses.add(drill.nodes.cutPower(node, random)));
    restart(drill);
  }

  private static void restart(Drill drill) {
    drill.nodes.restartAll();
    drill.awaitProgress(List.of());
  }
}
