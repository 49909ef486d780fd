package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.Script;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.http.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The syncs whose failure Ratis would swallow, and one that fails while a log is opened. */
@Tag("long")
class FailedVoteSyncIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** A node that is alone holds an election, and writes its members, at each start. */
  @Test
  void eachStopsTheNodeAndCostsNothing() {
    try (var drill = Drill.underLoad(clusters, ClusterSpec.ofNodes(1))) {
      for (String file : new String[] {"/raft-meta.tmp", "/raft-meta.conf", "/links/terms"}) {
        drill.nodes.kill(0);
        drill.nodes.failNextSync(0, file);
        drill.nodes.startInVain(0);
        assertThat(drill.nodes.hasFailedSync(0)).as("the sync of %s failed", file).isTrue();
        drill.nodes.loseUnsyncedWrites(0);
        drill.bringBack(0);
      }
      drill.finish();
    }
  }

  /** A node that went on would forget the new members once its log was trimmed. */
  @Test
  void twoNodesThatCannotWriteTheMembersDuringADrainStopAndEveryShardOutlivesARestart() {
    try (var drill = Drill.underLoad(clusters, ClusterSpec.ofNodes(4))) {
      var faulty = new ArrayList<>(List.of(0, 1));
      faulty.forEach(node -> drill.nodes.failNextSync(node, "/raft-meta.conf"));
      var drain = Request.put("/v1/nodes/3", Map.of("state", "draining"));
      while (!faulty.isEmpty()) {
        List<Integer> stopped =
            drill.await(
                "one of the nodes " + faulty + " to stop",
                () -> {
                  drill.client().sendOnce(drain);
                  return faulty.stream().filter(drill.nodes::hasStopped).toList();
                },
                nodes -> !nodes.isEmpty());
        assertThat(stopped).allMatch(drill.nodes::hasFailedSync);
        stopped.forEach(drill.nodes::restart);
        faulty.removeAll(stopped);
      }
      drill.awaitHealthy();
      Script.run("nodes", "drain", 3, "--dir", drill.dir()).requireSuccess();

      drill.closeSegments();
      drill.nodes.killAll();
      drill.nodes.restartAll();
      drill.awaitProgress(List.of());
      drill.finish();
    }
  }
}
