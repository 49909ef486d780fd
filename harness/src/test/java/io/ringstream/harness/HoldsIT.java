package io.ringstream.harness;

import static io.ringstream.harness.Promises.assertDone;
import static io.ringstream.harness.Promises.assertKept;
import static io.ringstream.harness.workload.Workload.day;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Tag;
import io.ringstream.harness.workload.Traffic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class HoldsIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void holdsAndLimitsProtectLinksUnderLoadWhileANodeRestarts() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    Rule everything = Rule.before(day(10_000));
    Instruction evidence = Instruction.tagging("evidence", Tag.LEGAL_HOLD, Rule.seenBy(1));
    Instruction overtaken = Instruction.cut("overtaken", everything);
    Instruction limited = Instruction.cut("limited", everything, 10);
    Instruction slip = Instruction.cut("slip", everything);
    Instruction later = Instruction.cut("later", Rule.seenBy(1), Integer.MAX_VALUE);

    try (var recorder = new Recorder(cluster.client(), Traffic.OFFICE.of(21, 200_000))) {
      recorder.hireAnalysts(4);
      recorder.sendUpTo(1, Pace.of(20_000));
      recorder.awaitSent(0.4);
      recorder.setHold("case", Rule.tagged(Tag.LEGAL_HOLD));
      recorder.job(evidence);
      recorder.job(overtaken);
      recorder.setHold("retention", Rule.before(day(3)).negate());
      recorder.job(limited);
      recorder.job(slip);
      recorder.liftHold("case");
      recorder.liftHold("retention");
      cluster.restart(0);

      assertThat(assertDone(recorder, evidence).matched()).isPositive();
      assertThat(assertDone(recorder, slip).held()).isPositive();
      // On a very slow machine the first cut may have come in before the hold, and left little.
      assertThat(recorder.awaitEnd(limited).state() == Job.State.FAILED)
          .isEqualTo(recorder.awaitEnd(overtaken).state() == Job.State.CANCELLED);
      recorder.job(later);
      assertThat(assertDone(recorder, later).dropped()).isPositive();
      assertKept(recorder);
    }
  }
}
