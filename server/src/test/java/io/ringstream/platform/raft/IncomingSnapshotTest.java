package io.ringstream.platform.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.RaftMessages.Opening;
import io.ringstream.platform.raft.RaftMessages.Openings;
import io.ringstream.platform.raft.RaftMessages.RaftCall;
import io.ringstream.platform.raft.RaftMessages.Rejoin;
import io.ringstream.platform.raft.RaftMessages.Verb;
import io.ringstream.platform.raft.RaftMessages.Welcome;
import io.ringstream.platform.rpc.ManualRpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One real follower, whose leader is played by the test. */
@Timeout(value = 15, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IncomingSnapshotTest {
  private static final long TERM = 1;
  private static final int LEADER = 1;
  private static final List<Integer> FOUNDERS = List.of(0, LEADER, 2);
  private static final List<Integer> SUCCESSORS = List.of(0, LEADER, 3);

  private Path folder;
  private RatisLog<String> log;
  private Text machine;

  @BeforeEach
  void follow(@TempDir Path parent) throws IOException {
    folder = parent;
    open();
    append(0, members(0, FOUNDERS), word(1, "a"));
  }

  @AfterEach
  void close() {
    log.close();
  }

  @Test
  void aLogThatAgreesWithTheSnapshotAndGoesBeyondItLosesNothingAndGoesOn() throws Exception {
    append(0, word(2, "b"), word(3, "c"), word(4, "d"));

    offer(2, "ab", members(0, FOUNDERS));
    append(5, word(5, "e"));

    awaitText("abcde");
    log.close();
    open();
    append(6, word(6, "f"));
    awaitText("abcdef");
  }

  @Test
  void thoseWhoLeftBeforeTheSnapshotDoNotReturnWithTheEntriesAfterIt() throws Exception {
    // Each new leader writes the members again, so their entry is often later than the snapshot.
    offer(10, "snapshot ", members(20, SUCCESSORS));

    append(11, word(11, "b"));

    assertThat(log.standing().electorates()).containsExactly(Set.copyOf(SUCCESSORS));
    awaitText("snapshot b");
    log.close();
    open();
    assertThat(log.standing().electorates()).containsExactly(Set.copyOf(SUCCESSORS));
  }

  @Test
  void aLateCopyOfAnOfferDoesNotUndoAChangeOfMembers() throws Exception {
    offer(10, "snapshot ", members(0, FOUNDERS));
    append(12, members(11, SUCCESSORS), word(12, "b"));
    awaitText("snapshot b");

    offer(10, "snapshot ", members(0, FOUNDERS));

    assertThat(log.standing().electorates()).containsExactly(Set.copyOf(SUCCESSORS));
  }

  @Test
  void aSnapshotWaitsUntilAnOlderListOfMembersHasBeenWritten() throws Exception {
    machine.gate = new CompletableFuture<>();
    append(2, members(2, FOUNDERS));

    try {
      assertThatThrownBy(() -> offerOnce(10, "snapshot ", members(8, SUCCESSORS)))
          .hasMessageContaining("still applying");
    } finally {
      machine.gate.complete(null);
    }
    offer(10, "snapshot ", members(8, SUCCESSORS));

    awaitText("snapshot ");
    log.close();
    open();
    assertThat(log.standing().electorates()).containsExactly(Set.copyOf(SUCCESSORS));
  }

  @Test
  void aPowerCutThatKeepsOnlyTheDeletionOfTheLogLeavesTheSnapshot() throws Exception {
    Path own = RaftLogVerifier.foldersIn(folder.resolve("log")).getFirst();
    Path received = Files.createDirectories(own.resolve("tmp/offer")).resolve("snapshot.1_10");
    ChecksummedFile.write(received, SnapshotStore.MAGIC, "snapshot ".getBytes(UTF_8));
    var last =
        InstallSnapshotRequestProto.newBuilder()
            .setLastRaftConfigurationLogEntryProto(members(0, FOUNDERS));
    last.getSnapshotChunkBuilder().setTermIndex(TermIndex.valueOf(TERM, 10).toProto());
    // A real snapshot is not taken in while an earlier list of members is being written.
    while (log.division().getInfo().getLastAppliedIndex() < 0) {
      Thread.sleep(10);
    }
    new IncomingSnapshot(log.division(), last.build()).makeWay(log.machine().durability());
    log.close();
    RaftLogVerifier.filesOfEntries(own).forEach(DurableFiles::deleteTree);

    open();

    assertThat(machine.text()).isEqualTo("snapshot ");
    assertThat(folder.resolve(RaftReplicaHandle.ASIDE)).doesNotExist();
    assertThat(RaftLogVerifier.displacedSnapshots(own)).isEmpty();
  }

  private void open() {
    machine = new Text();
    var peers = new ManualRpc();
    var loop = new ManualEventLoop();
    var logs = new RatisLogFactory(new LoopRpc(peers, loop), false);
    log =
        (RatisLog<String>)
            logs.open(
                0, folder.resolve("log"), FOUNDERS, RecoveryEpoch.FIRST, Long.MAX_VALUE, machine);
    // It follows nobody until the others have told it the term.
    loop.runFor(0);
    while (!peers.waiting(Rejoin.class).isEmpty()) {
      peers.reply(
          Rejoin.class,
          _ -> true,
          new Welcome(
              new RejoinGuard.TermAndConfig(TERM, -1, List.of(), false),
              new Openings(List.of(), List.of())));
    }
    loop.runFor(1_000);
  }

  private void append(long committed, LogEntryProto... entries) throws IOException {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(fromLeader())
            .setLeaderTerm(TERM)
            .setLeaderCommit(committed)
            .addAllEntries(List.of(entries));
    long previous = entries[0].getIndex() - 1;
    if (previous >= 0) {
      request.setPreviousLog(TermIndex.valueOf(TERM, previous).toProto());
    }
    byte[] reply = send(Verb.APPEND, request.build().toByteArray());
    assertThat(AppendEntriesReplyProto.parseFrom(reply).getServerReply().getSuccess()).isTrue();
  }

  /** As a leader does, it comes back to a member that is busy. */
  private void offer(long index, String text, LogEntryProto members) throws Exception {
    while (true) {
      try {
        offerOnce(index, text, members);
        return;
      } catch (IOException refused) {
        assertThat(refused).hasMessageContaining("still applying");
        Thread.sleep(10);
      }
    }
  }

  private void offerOnce(long index, String text, LogEntryProto members) throws IOException {
    Path file = folder.resolve("snapshot." + TERM + "_" + index);
    ChecksummedFile.write(file, SnapshotStore.MAGIC, text.getBytes(UTF_8));
    byte[] bytes = Files.readAllBytes(file);
    var request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(fromLeader())
            .setLeaderTerm(TERM)
            .setLastRaftConfigurationLogEntryProto(members);
    request
        .getSnapshotChunkBuilder()
        .setRequestId("offer")
        .setTermIndex(TermIndex.valueOf(TERM, index).toProto())
        .setDone(true)
        .addFileChunksBuilder()
        .setFilename(RaftLogVerifier.SNAPSHOTS + "/" + file.getFileName())
        .setData(ByteString.copyFrom(bytes))
        .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(bytes)))
        .setDone(true);
    byte[] reply = send(Verb.INSTALL_SNAPSHOT, request.build().toByteArray());
    assertThat(InstallSnapshotReplyProto.parseFrom(reply).getServerReply().getSuccess()).isTrue();
  }

  private byte[] send(Verb verb, byte[] proto) throws IOException {
    return log.responder().handle(new RaftCall(0, new Opening(1, 1), verb, proto)).proto();
  }

  private void awaitText(String text) throws InterruptedException {
    while (!machine.text().equals(text)) {
      Thread.sleep(10);
    }
  }

  private static RaftRpcRequestProto fromLeader() {
    var request =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(RatisTransport.peerId(LEADER).toByteString());
    request.getRaftGroupIdBuilder().setId(RaftGroupId.valueOf(new UUID(1, 0)).toByteString());
    return request.build();
  }

  private static LogEntryProto word(long index, String word) {
    var entry = LogEntryProto.newBuilder().setTerm(TERM).setIndex(index);
    entry
        .getStateMachineLogEntryBuilder()
        .setClientId(ByteString.copyFrom(new byte[16]))
        .setCallId(index)
        .setLogData(LogEntryCodec.data(word.getBytes(UTF_8)));
    return entry.build();
  }

  private static LogEntryProto members(long index, List<Integer> members) {
    var entry = LogEntryProto.newBuilder().setTerm(TERM).setIndex(index);
    GroupReconfigurer.peers(members)
        .forEach(peer -> entry.getConfigurationEntryBuilder().addPeers(peer.getRaftPeerProto()));
    return entry.build();
  }
}
