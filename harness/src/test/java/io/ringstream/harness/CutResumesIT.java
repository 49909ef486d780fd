package io.ringstream.harness;

import static io.ringstream.harness.Promises.assertDone;
import static io.ringstream.harness.Promises.assertKept;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Traffic;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class CutResumesIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void aCutFinishesByItselfThoughEveryNodeIsKilledAtEachOfItsSteps() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    Client client = cluster.client();
    Instruction cut = Instruction.cut("week", Rule.oldAndInnocent(7));

    try (var recorder = new Recorder(client, Traffic.SCAN.of(61, 8_000_000))) {
      recorder.hireAnalysts(4);
      recorder.sendUpTo(0.95, Pace.of(400_000));
      recorder.sendUpTo(1, Pace.of(10_000));

      assertThat(Client.hasEnded(recorder.job(cut))).isFalse();
      killAllAndStartAgain(cluster);

      Job halfway = client.awaitCut("week", seen -> isUnderWay(seen) || Client.hasEnded(seen));
      killAllAndStartAgain(cluster);
      assertThat(halfway.state()).as("when it was killed").isEqualTo(Job.State.RUNNING);

      assertDone(recorder, cut);
      killAllAndStartAgain(cluster);
      recorder.audit(Freshness.FRESH);

      client.awaitCut("week", Job::purged);
      killAllAndStartAgain(cluster);
      assertThat(client.cuts()).singleElement().matches(Job::purged);
      assertKept(recorder);
    }
  }

  private static boolean isUnderWay(Job cut) {
    return cut.progress() != null && cut.progress() > 0.1 && cut.secondsLeft() != null;
  }

  private static void killAllAndStartAgain(LocalCluster cluster) {
    cluster.killAll();
    cluster.startAll();
  }
}
