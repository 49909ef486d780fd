package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes that are alive but lag behind the others. */
@Tag("long")
class SlowNodeIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void workLeavesANodeWithASlowNetworkDiskOrCpuAndReturnsOnceItIsWell() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      int distant = drill.find(Role.CONTROL_LEADER);
      drill.network.delay(distant, Duration.ofMillis(300));
      awaitRelief(drill, distant, "network");
      drill.network.heal();
      awaitReturn(drill, distant);

      int builder = drill.find(Role.BUILDER);
      drill.nodes.slowSyncs(builder, true);
      awaitRelief(drill, builder, "disk");
      drill.nodes.slowSyncs(builder, false);
      awaitReturn(drill, builder);

      int starved = drill.find(Role.CONTROL_LEADER);
      drill.nodes.stutter(starved, () -> awaitRelief(drill, starved, "cpu"));
      drill.finish();
    }
  }

  @Test
  void workLeavesANodeWithLittleBandwidth() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      int narrow = drill.find(Role.SHARD_LEADER);
      drill.network.narrow((from, to) -> from == narrow || to == narrow, 40_000);
      awaitRelief(drill, narrow, "network");
      drill.network.heal();
      drill.finish();
    }
  }

  private static void awaitRelief(Drill drill, int node, String cause) {
    Status status =
        drill.awaitStatus(
            "node " + node + " to be marked slow, and to lead and host nothing",
            List.of(node),
            seen ->
                seen.nodes().get(node).slow()
                    && seen.controlLeader() != node
                    && !leadsAShard(seen, node)
                    && Ring.serving(seen).head() != node
                    && !Role.hosts(Ring.serving(seen)).contains(node));
    assertThat(status.nodes().get(node).slowCause()).isEqualTo(cause);
    assertThat(status.warnings()).anyMatch(text -> text.startsWith("Node " + node + " is slow"));
    assertThat(drill.nodes.logged("Node " + node + " is slow")).isPositive();
    drill.await(
        "a slow node to turn load balancers away",
        () -> readyz(drill, node),
        reply -> reply.status() == 503 && reply.headers().containsKey("ringstream-slow"));
    drill.awaitProgress(List.of(node));
  }

  private static void awaitReturn(Drill drill, int node) {
    drill.awaitStatus(
        "node " + node + " to lead a shard again",
        seen -> !seen.nodes().get(node).slow() && leadsAShard(seen, node));
    drill.await("node " + node + " to be ready", () -> readyz(drill, node), Reply::isSuccess);
  }

  private static boolean leadsAShard(Status status, int node) {
    return status.shards().stream().anyMatch(shard -> Integer.valueOf(node).equals(shard.leader()));
  }

  private static Reply readyz(Drill drill, int node) {
    return drill.client().nodes().get(node).send(Request.get("/readyz"));
  }
}
