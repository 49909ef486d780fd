package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * One node is gone and others restart, with no operator. Every cluster is founded with three
 * members of the controller, as an upgraded one was, and has grown to five by itself.
 */
@Tag("long")
class LossAndRestartIT {
  private static final String NEW_EPOCH = "goes on with nodes";

  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void aMachineThatDoesNotComeBackFromAPowerCutIsReplaced() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES.withSetting("replace-after=8s"))) {
      int lost = drill.find(Role.CONTROL_LEADER);
      drill.nodes.killAll();
      drill.nodes.all().forEach(drill.nodes::loseUnsyncedWrites);
      drill.nodes.wipe(lost);
      restartAllBut(drill, lost);

      drill.awaitServiceWithout(lost);
      assertThat(drill.nodes.logged(NEW_EPOCH)).isGreaterThanOrEqualTo(3);
      drill.awaitStatus(
          "three copies of everything",
          List.of(lost),
          status -> RepairIT.hasAllCopiesWithout(List.of(lost), status));

      drill.bringBack(lost);
      drill.finish();
    }
  }

  @Test
  void anotherNodeMayRestartWhileOneIsAwayEvenWithAnOlderDisk() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      List<Integer> members =
          drill.awaitStatus("a status", Status::whole).shards().get(2).members();
      int away = members.get(0);
      int restarted = members.get(1);
      Path older = drill.nodes.copyDisk(restarted);
      drill.awaitPurged(drill.cut());
      drill.nodes.kill(away);
      drill.awaitServiceWithout(away);

      drill.nodes.kill(restarted);
      awaitNoLeaderOfShard(drill, 2, List.of(away, restarted));
      drill.nodes.restart(restarted);
      drill.awaitServiceWithout(away);

      // Each shard that it shares with the absent node commits only with its third member.
      drill.nodes.swapDisk(restarted, older);
      awaitNoLeaderOfShard(drill, 2, List.of(away, restarted));
      drill.bringBack(restarted);
      drill.awaitServiceWithout(away);
      assertThat(drill.nodes.logged(NEW_EPOCH)).isGreaterThanOrEqualTo(4);

      drill.bringBack(away);
      drill.finish();
    }
  }

  private static void awaitNoLeaderOfShard(Drill drill, int shard, List<Integer> absent) {
    drill.awaitStatus(
        "shard " + shard + " to lose its leader",
        absent,
        status ->
            absent.stream().noneMatch(node -> status.nodes().get(node).up())
                && status.shards().get(shard).leader() == null);
  }

  private static void restartAllBut(Drill drill, int lost) {
    drill.nodes.all().stream().filter(node -> node != lost).forEach(drill.nodes::restart);
  }
}
