package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.raft.RaftMessages.RaftCall;
import io.ringstream.platform.rpc.RpcRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two faults at once in a group of three. */
@Timeout(120)
class TwoFaultsTest {
  private static final long SEVERAL_ELECTIONS_MILLIS = 4_000;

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
      LogEntryId acknowledged = group.append(FOUNDERS, "second");
      group.network = (_, _, _) -> false;
      group.log(last).commitThrough(acknowledged);
      Thread.sleep(500);

      KnownBug.showsIn(() -> assertThat(group.text(last)).isEqualTo("first second"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "trust-disk lets an older disk lead if no running node can tell",
      withExceptions = KnownBug.class)
  void aTrustedDiskThatIsOlderLosesNothing(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      group.stop(2);
      Path older = folder.resolve("older");
      SecondMemberTest.copy(group.folderOf(1), older);
      group.append(List.of(0, 1), "second ");
      group.stop(0);
      group.stop(1);
      DurableFiles.deleteTree(group.folderOf(1));
      Files.move(older, group.folderOf(1));
      group.trustsDisks = true;
      group.open(1, RecoveryEpoch.ONLY);
      group.open(2, RecoveryEpoch.ONLY);

      int leader = group.leaderAmong(List.of(1, 2));

      KnownBug.showsIn(() -> assertThat(group.text(leader)).contains("second"));
    }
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
