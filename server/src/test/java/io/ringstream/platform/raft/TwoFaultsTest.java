package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.platform.config.DiskTrust;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.raft.RaftMessages.RaftCall;
import io.ringstream.platform.rpc.RpcRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two faults at once in one group. */
@Timeout(120)
class TwoFaultsTest {
  private static final long SEVERAL_ELECTIONS_MILLIS = 4_000;

  /** For what a bug makes happen at once, so that a slow machine does not hide it. */
  private static final long LONG_MILLIS = 40_000;

  @Test
  @ExpectedToFail(
      value = "a controller of three waits for the operator after a loss and a restart",
      withExceptions = KnownBug.class)
  void theControllerGoesOnAfterALossAndARestart(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      group.network = (from, to, _) -> from != 0 && to != 0;
      group.stop(1);
      group.open(1, RecoveryEpoch.ONLY);
      Thread.sleep(SEVERAL_ELECTIONS_MILLIS);

      KnownBug.showsIn(() -> assertThat(group.log(1).isCaughtUp()).isTrue());
    }
  }

  @Test
  void theLastMemberAppliesWhatWasAcknowledged(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder)) {
      LogEntryId first = group.found();
      int leader = group.leaderAmong(FOUNDERS);
      int last = (leader + 1) % 3;
      group.network = (_, to, request) -> to == last && commitIndexIn(request) <= first.index();
      LogEntryId acknowledged = group.append(FOUNDERS, "second");
      group.network = (_, _, _) -> false;

      group.log(last).commitThrough(new LogEntryId(acknowledged.term() + 1, acknowledged.index()));
      Thread.sleep(500);
      assertThat(group.text(last)).isEqualTo("first ");

      InProcessGroup.await(
          () -> {
            group.log(last).commitThrough(acknowledged);
            return group.text(last).equals("first second");
          });
    }
  }

  @Test
  @ExpectedToFail(
      value = "a shard's last replica cannot serve links that only the two lost ones had",
      withExceptions = KnownBug.class)
  void theLastMemberServesWhatTheOtherTwoAcknowledged(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      int last = (group.leaderAmong(FOUNDERS) + 1) % 3;
      group.network = (_, to, _) -> to != last;
      ReplicatedLog<String> leader = group.log(group.leaderAmong(FOUNDERS));
      var second = leader.append("second".getBytes(UTF_8));
      happensWithin(LONG_MILLIS, second::isDone);
      String acknowledged = second.state() == Future.State.SUCCESS ? "first second" : "first ";
      leader.lastCommitted().ifPresent(group.log(last)::commitThrough);
      group.network = (_, _, _) -> false;
      Thread.sleep(500);

      KnownBug.showsIn(() -> assertThat(group.text(last)).startsWith(acknowledged));
    }
  }

  @Test
  void aTrustedDiskThatIsOlderLosesNothing(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      Path older = folder.resolve("older");
      SecondMemberTest.copy(group.folderOf(1), older);
      group.stop(2);
      group.append(List.of(0, 1), "second ");
      group.stop(0);
      goBack(group, 1, older);
      group.trust = DiskTrust.LATEST;
      group.open(1, RecoveryEpoch.ONLY);
      group.open(2, RecoveryEpoch.ONLY);

      assertThat(elects(group, List.of(1, 2), LONG_MILLIS)).isFalse();
      group.open(0, RecoveryEpoch.ONLY);
      group.awaitText(FOUNDERS, "first second ");
    }
  }

  @Test
  void aCopyThatIsVouchedForDespiteLossGoesOnWithoutALostMember(@TempDir Path folder)
      throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      group.stop(0);
      group.stop(2);
      SecondMemberTest.copy(group.folderOf(1), folder.resolve("moved"));
      goBack(group, 1, folder.resolve("moved"));
      group.trust = DiskTrust.DESPITE_LOSS;
      group.open(1, RecoveryEpoch.ONLY);
      group.open(2, RecoveryEpoch.ONLY);

      group.append(List.of(1, 2), "second ");
      group.awaitText(List.of(1, 2), "first second ");
    }
  }

  @Test
  @ExpectedToFail(
      value = "two snapshots pass for a power cut while every witness is away",
      withExceptions = KnownBug.class)
  void twoOldDisksAndTwoThatLagElectNobodyWithoutTheFifth(@TempDir Path folder) throws Exception {
    List<Integer> five = List.of(0, 1, 2, 3, 4);
    try (var group = new InProcessGroup(folder)) {
      five.forEach(node -> group.open(node, five, RecoveryEpoch.FIRST));
      group.awaitText(five, "");
      group.append(five, "first ");
      group.awaitText(five, "first ");
      for (int node : List.of(0, 1)) {
        // The member goes on with a copy, so that the original keeps its inodes as a snapshot does.
        group.stop(node);
        Path older = Files.move(group.folderOf(node), folder.resolve("older-" + node));
        SecondMemberTest.copy(older, group.folderOf(node));
        group.open(node, five, RecoveryEpoch.ONLY);
        group.awaitText(five, "first ");
      }
      group.stop(3);
      group.stop(4);
      group.append(FOUNDERS, "second ");
      group.stop(2);
      goBack(group, 0, folder.resolve("older-0"));
      goBack(group, 1, folder.resolve("older-1"));
      List<Integer> four = List.of(0, 1, 3, 4);
      four.forEach(node -> group.open(node, five, RecoveryEpoch.ONLY));

      KnownBug.showsIn(() -> assertThat(elects(group, four, LONG_MILLIS)).isFalse());
      group.open(2, five, RecoveryEpoch.ONLY);
      group.awaitText(five, "first second ");
    }
  }

  @Test
  void theOneDiskWithEverythingLeadsTwoEmptyOnesOnceTheLossIsAccepted(@TempDir Path folder)
      throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      FOUNDERS.forEach(group::stop);
      DurableFiles.deleteTree(group.folderOf(1));
      DurableFiles.deleteTree(group.folderOf(2));
      FOUNDERS.forEach(node -> group.open(node, RecoveryEpoch.ONLY));
      assertThat(elects(group, FOUNDERS, SEVERAL_ELECTIONS_MILLIS)).isFalse();

      group.stop(0);
      group.trust = DiskTrust.LATEST;
      group.open(0, RecoveryEpoch.ONLY);
      // Its own latest disk may lack what the other two had committed.
      assertThat(elects(group, FOUNDERS, SEVERAL_ELECTIONS_MILLIS)).isFalse();

      group.stop(0);
      group.trust = DiskTrust.DESPITE_LOSS;
      group.open(0, RecoveryEpoch.ONLY);

      group.awaitText(FOUNDERS, "first ");
    }
  }

  private static void goBack(InProcessGroup group, int node, Path older) throws IOException {
    group.stop(node);
    DurableFiles.deleteTree(group.folderOf(node));
    Files.move(older, group.folderOf(node));
  }

  private static boolean elects(InProcessGroup group, List<Integer> nodes, long millis)
      throws InterruptedException {
    return happensWithin(millis, () -> nodes.stream().anyMatch(it -> group.log(it).isLeader()));
  }

  private static boolean happensWithin(long millis, BooleanSupplier condition)
      throws InterruptedException {
    for (long waited = 0; waited < millis; waited += 10) {
      if (condition.getAsBoolean()) {
        return true;
      }
      Thread.sleep(10);
    }
    return false;
  }

  private static long commitIndexIn(RpcRequest<?> request) {
    try {
      return request instanceof RaftCall call && call.verb() == RaftMessages.Verb.APPEND
          ? AppendEntriesRequestProto.parseFrom(call.proto()).getLeaderCommit()
          : -1;
    } catch (InvalidProtocolBufferException malformed) {
      throw new AssertionError(malformed);
    }
  }
}
