package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.http.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The race in which plain Raft loses acknowledged entries. They are on two members of three; one of
 * those forgets them, the other is cut off, and the one that never had them stands for election.
 */
@Tag("long")
class ForgetfulVoterIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  enum Disk {
    EMPTY,
    OLDER
  }

  @ParameterizedTest
  @EnumSource
  void itElectsNoLeaderOfAShard(Disk disk) {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      Status whole = drill.awaitStatus("a whole cluster", Status::whole);
      Status.Shard shard = whole.shards().get(2);
      int witness = shard.members().getFirst();
      setUpRace(drill, shard.members(), disk);
      Predicate<Status> leaderless = status -> status.shards().get(shard.id()).leader() == null;
      drill.awaitStatus(
          "both voters to be up",
          List.of(witness),
          status -> status.nodes().stream().allMatch(node -> node.up() == (node.id() != witness)));
      drill.watch(
          Drill.VIGIL,
          () ->
              assertThat(drill.awaitStatus("a status", List.of(witness), _ -> true))
                  .matches(leaderless, "has no leader of shard " + shard.id()));
      drill.awaitStatus(
          "a warning",
          List.of(witness),
          status -> status.warnings().toString().contains("lack some that were acknowledged"));
      drill.network.heal();
      drill.finish();
    }
  }

  @ParameterizedTest
  @EnumSource
  void itElectsNoLeaderOfControlWithThreeMembers(Disk disk) {
    electsNoLeaderOfControl(ClusterSpec.ofNodes(4).withForestMemory("12m"), List.of(0, 1, 2), disk);
  }

  /** The two that lag share no shard, so the cluster works on without them. */
  @ParameterizedTest
  @EnumSource
  void itElectsNoLeaderOfControlWithFiveMembers(Disk disk) {
    electsNoLeaderOfControl(Drill.SEVEN_NODES, List.of(1, 4, 2, 0, 3), disk);
  }

  private static void electsNoLeaderOfControl(ClusterSpec spec, List<Integer> members, Disk disk) {
    try (var drill = Drill.underLoad(clusters, spec)) {
      assertThat(control(drill.awaitStatus("a whole cluster", Status::whole)))
          .containsExactlyInAnyOrderElementsOf(members);
      setUpRace(drill, members, disk);
      int forgetful = members.get(members.size() / 2);
      drill.await(
          "the voter to be up",
          () -> drill.recorder.askAt(forgetful, Drill.FRESH_SUMMARY),
          reply -> reply.status() != Reply.SILENCE);
      drill.watch(
          Drill.VIGIL,
          () ->
              assertThat(drill.statusAt(members.getLast()))
                  .as("word from a leader of control")
                  .isEmpty());
      drill.network.heal();
      drill.finish();
    }
  }

  /** The middle member forgets. Those before it still have every entry, and are now cut off. */
  private static void setUpRace(Drill drill, List<Integer> members, Disk disk) {
    int middle = members.size() / 2;
    List<Integer> witnesses = members.subList(0, middle);
    int forgetful = members.get(middle);
    List<Integer> laggards = members.subList(middle + 1, members.size());
    Path older = drill.nodes.copyDisk(forgetful);
    drill.awaitHealthy();

    drill.network.split(laggards);
    drill.awaitServiceWithout(laggards);
    drill.watch(Duration.ofSeconds(2), () -> drill.awaitProgress(laggards));

    switch (disk) {
      case EMPTY -> drill.nodes.wipe(forgetful);
      case OLDER -> drill.nodes.swapDisk(forgetful, older);
    }
    // What the witness had sent the laggard is still on its way, and must stay so.
    drill.network.split(witnesses);
    drill.nodes.restart(forgetful);
  }

  private static List<Integer> control(Status status) {
    return status.nodes().stream().filter(Status.Node::control).map(Status.Node::id).toList();
  }
}
