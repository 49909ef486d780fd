package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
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
      // With only one of its members in control, control can tell what becomes of it.
      Status.Shard shard =
          whole.shards().stream()
              .filter(it -> it.members().stream().filter(control(whole)::contains).count() == 1)
              .findFirst()
              .orElseThrow();
      int witness = setUpRace(drill, shard.members(), disk);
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
      drill.network.heal();
      drill.finish();
    }
  }

  @ParameterizedTest
  @EnumSource
  void itElectsNoLeaderOfControl(Disk disk) {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      List<Integer> members = control(drill.awaitStatus("a whole cluster", Status::whole));
      setUpRace(drill, members, disk);
      int forgetful = members.get(1);
      drill.await(
          "the voter to be up",
          () -> drill.recorder.askAt(forgetful, Drill.FRESH_SUMMARY),
          reply -> reply.status() != Reply.SILENCE);
      drill.watch(
          Drill.VIGIL,
          () ->
              assertThat(drill.statusAt(members.get(2)))
                  .as("word from a leader of control")
                  .isEmpty());
      drill.network.heal();
      drill.finish();
    }
  }

  /** Returns the one member that still has every entry, which is now cut off. */
  private static int setUpRace(Drill drill, List<Integer> members, Disk disk) {
    int witness = members.get(0);
    int forgetful = members.get(1);
    int laggard = members.get(2);
    Path older = drill.nodes.copyDisk(forgetful);
    drill.awaitWhole();

    drill.network.split(List.of(laggard));
    drill.awaitServiceWithout(laggard);
    drill.watch(Duration.ofSeconds(2), () -> drill.awaitProgress(List.of(laggard)));

    switch (disk) {
      case EMPTY -> drill.nodes.wipe(forgetful);
      case OLDER -> drill.nodes.swapDisk(forgetful, older);
    }
    // What the witness had sent the laggard is still on its way, and must stay so.
    drill.network.split(List.of(witness));
    drill.nodes.restart(forgetful);
    return witness;
  }

  private static List<Integer> control(Status status) {
    return status.nodes().stream().filter(Status.Node::control).map(Status.Node::id).toList();
  }
}
