package io.ringstream.harness.faults;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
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

  /** The head and the builder need no other node for a stale summary. */
  @Test
  void aWholeRingThatIsCutOffNeverAnswersFromBeforeACut() {
    try (var drill = Drill.underLoad(clusters, ClusterSpec.ofNodes(9))) {
      // The cut needs a majority of every shard, so the head and the builder must not share one.
      List<Integer> ring = ring(drill);
      for (int moves = 0; shareAShard(drill, ring); moves++) {
        assertThat(moves).as("moves of the ring").isLessThan(10);
        moveRing(drill, ring.getLast());
        ring = ring(drill);
      }
      cutWithout(drill, ring);
      drill.finish();
    }
  }

  @Test
  void oneNodeOfThreeNeverAnswersFromBeforeACut() {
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
        drill.awaitHealthy();
        drill.network.split(List.of(0, partner));
        drill.nodes.note("nodes 0 and " + partner + " are split off");
        drill.awaitStatus(
            "a lost majority",
            status -> status.shards().stream().anyMatch(shard -> shard.leader() == null));
        Instruction cut = drill.routine.nextCut();
        drill.recorder.job(cut);
        drill.watch(
            Drill.VIGIL.dividedBy(2), () -> drill.nodes.all().forEach(drill.recorder::interrogate));
        drill.network.heal();
        drill.awaitDone(cut);
      }
      drill.finish();
    }
  }

  /**
   * Cuts off every node that shares a shard with the builder, until the head has left them. Which
   * of the others the controller prefers does not matter. If that would take the controller's
   * majority, the builder moves instead.
   */
  private static void moveRing(Drill drill, int builder) {
    Status whole = drill.awaitStatus("a whole cluster", Status::whole);
    List<Integer> sharers =
        whole.shards().stream()
            .map(Status.Shard::members)
            .filter(members -> members.contains(builder))
            .flatMap(List::stream)
            .filter(node -> node != builder)
            .distinct()
            .toList();
    List<Integer> absent = Ring.leavesControlAMajority(whole, sharers) ? sharers : List.of(builder);
    drill.network.split(absent);
    drill.awaitStatus(
        "the ring to leave nodes " + absent,
        absent,
        status ->
            !absent.contains(Ring.serving(status).head())
                && !absent.contains(Ring.builder(status).host()));
    drill.network.heal();
  }

  /** The head, and then the builder, at one moment. */
  private static List<Integer> ring(Drill drill) {
    Status.Generation ring = drill.serving();
    return List.of(requireNonNull(ring.head()), ring.stages().getLast().host());
  }

  private static boolean shareAShard(Drill drill, List<Integer> nodes) {
    return drill.awaitStatus("a whole cluster", Status::whole).shards().stream()
        .anyMatch(shard -> shard.members().containsAll(nodes));
  }

  private static void cutWithout(Drill drill, int outcast) {
    cutWithout(drill, List.of(outcast));
  }

  /** The first of them is asked. */
  private static void cutWithout(Drill drill, List<Integer> outcasts) {
    int outcast = outcasts.getFirst();
    drill.network.split(outcasts);
    drill.awaitServiceWithout(outcasts);
    drill.cut();
    drill.recorder.interrogate(outcast);
    Reply stale = drill.recorder.askAt(outcast, Question.summary(new Freshness(true, 0)));
    assertThat(stale.status()).as("%s", stale).isEqualTo(503);
    drill.recorder.interrogate(outcast);
    drill.network.heal();
    drill.recorder.interrogate(outcast);
  }
}
