package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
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
}
