package io.ringstream.harness;

import static io.ringstream.harness.Promises.assertDone;
import static io.ringstream.harness.Promises.assertKept;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.workload.Naming;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Tag;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RingIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void answersAreExactAcrossRetiredStagesAndThroughEveryKindOfJob() {
    Client client = clusters.start(Ring.withTinyStages(3)).client();
    Workload workload = Traffic.TANGLE.of(11, 140_000);
    Instruction hold = Instruction.tagging("hold", Tag.LEGAL_HOLD, Rule.seenBy(1));
    Instruction cut = Instruction.cut("old", Rule.oldAndInnocent(9).and(Rule.unheld()));
    Instruction mute =
        Instruction.mute("files", Rule.endsAt(workload, Naming.AWKWARD).and(Rule.unheld()));

    try (var recorder = new Recorder(client, workload)) {
      recorder.hireAnalysts(8);
      recorder.sendUpTo(0.8, Pace.of(15_000));
      recorder.awaitSent(0.8);
      recorder.audit(Freshness.FRESH);
      Await.until("a retired stage", client::status, status -> Ring.retiredStages(status) > 0);

      recorder.sendUpTo(1, Pace.of(4_000));
      recorder.job(hold);
      recorder.job(cut);
      recorder.job(mute);
      assertDone(recorder, hold);
      assertThat(assertDone(recorder, cut).dropped()).isPositive();
      assertDone(recorder, mute);
      recorder.audit(Freshness.FRESH);
      recorder.job(mute.lifting());
      assertDone(recorder, mute.lifting());

      assertKept(recorder);
    }
  }

  @Test
  void aClusterOfOneKeepsTheSamePromisesThroughACutAndAKill() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    Instruction cut = Instruction.cut("week", Rule.oldAndInnocent(7));

    try (var recorder = new Recorder(cluster.client(), Traffic.OFFICE.of(12, 300_000))) {
      recorder.hireAnalysts(8);
      recorder.sendUpTo(1, Pace.of(50_000));
      recorder.awaitSent(0.4);
      recorder.job(cut);
      recorder.awaitSent(0.6);
      cluster.restart(0);

      assertDone(recorder, cut);
      assertKept(recorder);
    }
  }
}
