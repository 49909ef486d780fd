package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Roll;
import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Request;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Seven nodes in three zones go through planned restarts, and then lose their largest zone. */
@Tag("long")
class ZonesIT {
  private static final List<Integer> ZONE = List.of(0, 3, 6);
  private static final List<Integer> OTHERS = List.of(1, 2, 4, 5);

  @RegisterExtension static final Clusters clusters = new Clusters();

  private Drill drill;

  @Test
  void neitherPlannedRestartsNorTheLossOfAZoneInACutNeedAnOperator() {
    try (var started =
        Drill.underLoad(clusters, Drill.SEVEN_NODES.withZones(3).withSetting("replace-after=8s"))) {
      drill = started;
      drill.awaitStatus("everything to be spread", Status::spread);
      stopInGoodOrder(drill.find(Role.CONTROL_LEADER));
      crashTheControllerWhileStopping(drill.find(Role.BUILDER));
      loseTheZoneInACut();
      restartTheOthers();
      bringBackTheZone();
      drill.finish();
    }
  }

  private void stopInGoodOrder(int node) {
    drill.nodes.terminate(node, () -> {});

    assertThat(drill.nodes.log(node)).contains("Node " + node + " stops: ");
    Status status = drill.awaitStatus("a status", List.of(node), _ -> true);
    assertThat(status.nodes().get(node).slowCause()).isEqualTo(Status.Node.STOPPING);
    drill.awaitServiceWithout(node);
    drill.bringBack(node);
  }

  private void crashTheControllerWhileStopping(int node) {
    int leader = drill.find(Role.CONTROL_LEADER);
    drill.nodes.terminate(node, () -> drill.nodes.kill(leader));
    drill.nodes.restart(leader);
    drill.bringBack(node);
  }

  private void loseTheZoneInACut() {
    long next = drill.serving().id() + 1;
    Status before = drill.awaitStatus("everything to be spread", it -> it.whole() && it.spread());
    assertThat(before.nodes())
        .extracting(Status.Node::zone)
        .containsExactly("0", "1", "2", "0", "1", "2", "0");
    drill.nodes.pauseNextAt("write */build/%d/1-*.shuffle".formatted(next));
    Instruction cut = drill.routine.nextCut();
    drill.recorder.job(cut);
    int paused = drill.nodes.awaitPaused();

    drill.nodes.killAtOnce(ZONE);
    if (!ZONE.contains(paused)) {
      drill.nodes.resume(paused);
    }
    ZONE.forEach(drill.nodes::wipe);

    drill.awaitServiceWithout(ZONE);
    drill.awaitDone(cut);
  }

  private void restartTheOthers() {
    drill.await(
        "all replicas to be made up in the other zones",
        () -> drill.client().send(Request.get("/v1/nodes")).as(Roll.class),
        roll -> ZONE.stream().allMatch(node -> roll.node(node).orElseThrow().holds() == 0));
    Status status =
        drill.awaitStatus(
            "three copies of everything", ZONE, it -> RepairIT.hasAllCopiesWithout(ZONE, it));
    assertThat(status.spread()).isFalse();
    assertThat(status.warnings())
        .anyMatch(
            text ->
                text.startsWith(
                    "Not spread over the zones: the controller; shards [0, 1, 2, 3, 4, 5, 6]"));

    drill.nodes.killAtOnce(OTHERS);
    OTHERS.forEach(drill.nodes::loseUnsyncedWrites);
    OTHERS.forEach(drill.nodes::restart);
    drill.awaitServiceWithout(ZONE);
  }

  /** One of its nodes crashes once replicas have begun to move back. */
  private void bringBackTheZone() {
    drill.nodes.restart(0);
    drill.awaitStatus(
        "a shard to move back",
        ZONE,
        it -> it.shards().stream().anyMatch(shard -> shard.members().contains(0)));
    ZONE.forEach(drill.nodes::restart);
    drill.awaitStatus("everything to be spread again", it -> it.whole() && it.spread());
  }
}
