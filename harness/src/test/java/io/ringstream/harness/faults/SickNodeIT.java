package io.ringstream.harness.faults;

import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes whose process and network go on, while their disk or their log's output does not. */
@Tag("long")
class SickNodeIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** Aims every fault at every role, and not each at one. It is off since it adds three minutes. */
  private static final boolean EVERY_PAIR = Boolean.getBoolean("ringstream.everyPair");

  @Test
  void theClusterGoesOnWithASickNodeInEachRole() {
    try (var drill = Drill.underLoad(clusters, Sickness.possibleIn(Drill.FIVE_NODES))) {
      blockAllLogs(drill);
      strike(drill, Sickness.HUNG_WRITES, Role.BUILDER);
      strike(drill, Sickness.HUNG_RENAMES, Role.CONTROL_LEADER);
      strike(drill, Sickness.HUNG_READS, Role.HEAD);
      strike(drill, Sickness.FAILING_READS, Role.SHARD_LEADER);
      strike(drill, Sickness.HUNG_CONTROLLER_LOG, Role.CONTROL_LEADER);
      drill.finish();
    }
  }

  /** Each node is also a gateway, a shard's leader, a home and a part of the directory. */
  private static void strike(Drill drill, Sickness sickness, Role usual) {
    for (Role role :
        EVERY_PAIR ? List.of(Role.CONTROL_LEADER, Role.HEAD, Role.BUILDER) : List.of(usual)) {
      goOnWithout(drill, drill.find(role), sickness);
    }
  }

  private static void blockAllLogs(Drill drill) {
    drill.nodes.all().forEach(node -> drill.nodes.sicken(node, Sickness.BLOCKED_LOG));
    drill.cut();
    drill.awaitStatus("a blocked log to be named", seen -> warns(seen, "The log output of node"));
    drill.awaitProgress(List.of());
    drill.nodes.all().forEach(node -> drill.nodes.cure(node, Sickness.BLOCKED_LOG));
  }

  /** The node may stop by itself: at once if it cannot read its open segment, or after a minute. */
  private static void goOnWithout(Drill drill, int victim, Sickness sickness) {
    drill.nodes.allowStop(victim, true);
    drill.nodes.sicken(victim, sickness);
    drill.awaitStatus(
        "node " + victim + " to withdraw",
        List.of(victim),
        seen ->
            warns(seen, "Node " + victim + " has withdrawn")
                || (sickness == Sickness.FAILING_READS && drill.nodes.hasStopped(victim)));
    drill.awaitServiceWithout(victim);

    drill.nodes.cure(victim, sickness);
    drill.awaitStatus(
        "node " + victim + " to come back",
        List.of(victim),
        seen -> seen.whole() || drill.nodes.hasStopped(victim));
    if (drill.nodes.hasStopped(victim)) {
      drill.bringBack(victim);
    }
    drill.nodes.allowStop(victim, false);
  }

  private static boolean warns(Status status, String start) {
    return status.warnings().stream().anyMatch(warning -> warning.startsWith(start));
  }
}
