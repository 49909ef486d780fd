package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes that come back with another disk than they left with. */
@Tag("long")
class WrongDiskIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void aNodeWithAnEmptyOrOlderDiskCatchesUp() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      List<Path> beforeTheCut = drill.nodes.all().stream().map(drill.nodes::copyDisk).toList();
      drill.awaitPurged(drill.cut());
      for (Role role : List.of(Role.CONTROL_LEADER, Role.HEAD, Role.BUILDER)) {
        int restored = drill.find(role);
        drill.nodes.swapDisk(restored, beforeTheCut.get(restored));
        drill.bringBack(restored);
        int wiped = drill.find(role);
        drill.nodes.wipe(wiped);
        drill.bringBack(wiped);
      }
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      drill.finish();
    }
  }

  /** Then every member of every group is on probation, and one of them rightly so. */
  @Test
  void oneDiskMayBeEmptyOrOlderAfterAllNodesWereDown() {
    try (var drill = Drill.underLoad(clusters, ClusterSpec.ofNodes(3))) {
      Path older = drill.nodes.copyDisk(0);
      drill.awaitPurged(drill.cut());
      drill.nodes.killAll();
      drill.nodes.swapDisk(0, older);
      drill.nodes.restartAll();

      int leader = drill.find(Role.CONTROL_LEADER);
      drill.nodes.killAll();
      drill.nodes.wipe(leader);
      drill.nodes.restartAll();
      drill.finish();
    }
  }

  @Test
  void aNodeWithAnotherNodesOrClustersDiskRefusesToStart() {
    LocalCluster other = clusters.start(ClusterSpec.ofNodes(1));
    other.client().save("{\"src\":\"a\",\"dst\":\"b\"}");
    other.stopAll();
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      Path own = drill.nodes.copyDisk(0);
      for (Path foreign : List.of(drill.nodes.copyDisk(1), other.data(0))) {
        drill.nodes.swapDisk(0, foreign);
        assertThat(drill.nodes.startInVain(0)).contains("belongs to node");
        drill.awaitServiceWithout(0);
      }
      drill.nodes.swapDisk(0, own);
      drill.bringBack(0);
      drill.finish();
    }
  }
}
