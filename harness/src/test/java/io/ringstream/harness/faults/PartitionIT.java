package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.http.Reply;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes that clients can reach, but other nodes cannot. */
@Tag("long")
class PartitionIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void aMinorityNeverAnswersFromBeforeACut() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      for (Role role : List.of(Role.CONTROL_LEADER, Role.HEAD, Role.BUILDER)) {
        cutWithout(drill, drill.find(role));
      }
      drill.finish();
    }
  }

  /**
   * The builder may be on another node than the head, and then the head could not answer anyway.
   * {@code HeadTest} covers a head that still reaches all its stages.
   */
  @Test
  void aWholeRingThatIsCutOffNeverAnswersFromBeforeACut() {
    try (var drill = Drill.underLoad(clusters, ClusterSpec.ofNodes(3))) {
      cutWithout(drill, drill.find(Role.HEAD));
      cutWithout(drill, drill.find(Role.CONTROL_LEADER));
      drill.finish();
    }
  }

  @Test
  void halvesLoseNothingAndJoinAgain() {
    try (var drill = Drill.underLoad(clusters, ClusterSpec.ofNodes(4).withForestMemory("12m"))) {
      for (int partner = 1; partner < 4; partner++) {
        drill.awaitWhole();
        drill.network.split(List.of(0, partner));
        drill.nodes.note("nodes 0 and " + partner + " are split off");
        drill.awaitStatus(
            "a lost majority",
            status -> status.shards().stream().anyMatch(shard -> shard.leader() == null));
        Instruction cut = drill.routine.nextCut();
        drill.recorder.order(cut);
        drill.watch(
            Drill.VIGIL.dividedBy(2), () -> drill.nodes.all().forEach(drill.recorder::interrogate));
        drill.network.heal();
        drill.awaitDone(cut);
      }
      drill.finish();
    }
  }

  private static void cutWithout(Drill drill, int outcast) {
    drill.network.split(List.of(outcast));
    drill.awaitServiceWithout(outcast);
    drill.cut();
    drill.recorder.interrogate(outcast);
    Reply stale = drill.recorder.askAt(outcast, Question.summary(new Freshness(true, 0)));
    assertThat(stale.status()).as("%s", stale).isEqualTo(503);
    drill.recorder.interrogate(outcast);
    drill.network.heal();
    drill.recorder.interrogate(outcast);
  }
}
