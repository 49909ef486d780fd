package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.oracle.Oracle;
import io.ringstream.harness.oracle.Verdict;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Networks that fail in part. */
@Tag("long")
class BadNetworkIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** A stage has moved to another node, within its ring epoch. */
  private static final String TAKEOVER = "has taken over stage";

  @Test
  void aNodeMayBeDeafOrDumb() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      for (Role role : List.of(Role.CONTROL_LEADER, Role.HEAD)) {
        int dumb = drill.find(role);
        drill.network.cut((from, _) -> from == dumb);
        drill.awaitServiceWithout(dumb);
        drill.recorder.interrogate(dumb);
        drill.network.heal();

        int deaf = drill.find(role);
        drill.network.cut((_, to) -> to == deaf);
        drill.awaitServiceWithout(deaf);
        drill.recorder.interrogate(deaf);
        drill.network.heal();
      }
      drill.finish();
    }
  }

  @Test
  void theRingFindsAWayRoundOneBrokenLink() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      // The second time, the link is broken in the layout that got round the first.
      for (int cuts = 0, newLayouts = 0; newLayouts < 2; cuts++) {
        assertThat(cuts).as("cuts that it took to cause two new layouts").isLessThan(6);
        drill.awaitHealthy();
        Status.Generation ring =
            Ring.serving(
                drill.awaitStatus(
                    "a whole cluster whose builder is not on the head's node",
                    status -> status.whole() && builder(status) != Ring.serving(status).head()));
        int stage = ring.stages().getLast().host();
        int next = ring.head();
        long takeovers = drill.nodes.logged(TAKEOVER);
        drill.network.cut(
            (from, to) -> (from == stage && to == next) || (from == next && to == stage));
        drill.nodes.note("the link between nodes " + stage + " and " + next + " is cut");
        drill.awaitProgress(List.of(stage, next));
        long layout = Ring.serving(drill.awaitStatus("a status", _ -> true)).layout();
        if (layout > ring.layout() || drill.nodes.logged(TAKEOVER) > takeovers) {
          drill.awaitProgress(List.of(stage, next));
          drill.network.heal();
          newLayouts++;
        } else {
          drill.network.heal();
          // The head was waiting for links, so no ring message was lost before a relay took over.
          drill.await(
              "the relay to end",
              () -> relays(drill, stage, next) || relays(drill, next, stage),
              goesOn -> !goesOn);
        }
      }
      drill.finish();
    }
  }

  @Test
  void everyNodeDoesAllItsWorkThoughOneLinkStaysBroken() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      for (Role role : List.of(Role.CONTROL_LEADER, Role.HEAD)) {
        int one = drill.find(role);
        Status before = drill.awaitStatus("a whole cluster", Status::whole);
        // Raft or the ring would get round the fault by themselves if this were one of theirs.
        int other =
            before.shards().stream()
                .map(Status.Shard::leader)
                .filter(node -> node != one)
                .min(
                    Comparator.<Integer, Boolean>comparing(
                            node -> before.nodes().get(node).control())
                        .thenComparing(Role.hosts(Ring.serving(before))::contains))
                .orElseThrow();
        drill.network.cut(
            (from, to) -> (from == one && to == other) || (from == other && to == one));
        drill.nodes.note("the link between nodes " + one + " and " + other + " is cut");
        drill.watch(Drill.VIGIL, () -> drill.awaitProgress(List.of()));

        drill.awaitHealthy();
        drill.changeThrough(other);
        drill.awaitPurged(drill.cut());
        drill.network.heal();
      }
      drill.finish();
    }
  }

  @Test
  void linksMayFlapLagAndLosePacketsDuringJobs() {
    var random = new SplittableRandom(7);
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      for (Role role : List.of(Role.CONTROL_LEADER, Role.HEAD)) {
        List<Integer> victim = List.of(drill.find(role));
        Instruction job = drill.routine.next();
        drill.recorder.job(job);
        for (int flap = 0; flap < 6; flap++) {
          drill.network.split(victim);
          Await.sleep(Duration.ofMillis(random.nextInt(200, 3_000)));
          drill.network.heal();
          Await.sleep(Duration.ofMillis(random.nextInt(100, 1_500)));
        }
        drill.awaitDone(job);
      }
      drill.network.degrade(Duration.ofMillis(40), 0.01);
      drill.watch(Drill.VIGIL, () -> drill.awaitProgress(List.of()));
      drill.cut();
      drill.network.heal();
      drill.finish();
    }
  }

  @Test
  void aCutOnAVerySlowNetworkFinishesAndNeitherLosesNorRepeatsAnAlert() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      drill.network.degrade(Duration.ofMillis(170), 0.01);
      drill.awaitProgress(List.of());
      drill.cut();
      drill.network.heal();
      drill.awaitHealthy();
      drill.recorder.stopSending();
      drill.recorder.audit(Freshness.FRESH);
      Verdict verdict = Oracle.judge(drill.recorder.workload(), drill.recorder.finish());

      assertThat(verdict.broken()).as("%s", verdict.examples()).isEmpty();
      assertThat(verdict.answersChecked()).isPositive();
    }
  }

  private static boolean relays(Drill drill, int from, int to) {
    String log = drill.nodes.log(from);
    return log.lastIndexOf("Node " + to + " is out of reach")
        > log.lastIndexOf("Node " + to + " answers directly again");
  }

  private static int builder(Status status) {
    return Ring.serving(status).stages().getLast().host();
  }
}
