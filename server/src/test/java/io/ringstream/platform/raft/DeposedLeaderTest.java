package io.ringstream.platform.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ThreadEventLoop;
import io.ringstream.platform.raft.RaftMessages.GetTermAndConfig;
import io.ringstream.platform.raft.RaftMessages.Opening;
import io.ringstream.platform.raft.RaftMessages.RaftCall;
import io.ringstream.platform.raft.RaftMessages.Verb;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three real members in one process. One has led while cut off, and its entries, which were never
 * committed, reach beyond the snapshot that the others have taken since.
 */
@Timeout(120)
class DeposedLeaderTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final int LOST_ENTRIES = 100;

  private final Map<List<?>, Function<Object, CompletableFuture<?>>> handlers =
      new ConcurrentHashMap<>();
  private final Map<Integer, Text> machines = new ConcurrentHashMap<>();
  private final Map<Integer, ReplicatedLog<String>> logs = new ConcurrentHashMap<>();
  private volatile int cutOff = RpcException.NOBODY;
  private Path folder;
  private int deposed;
  private int successor;

  @BeforeEach
  void depose(@TempDir Path parent) throws InterruptedException {
    folder = parent;
    MEMBERS.forEach(this::open);
    await(() -> logs.values().stream().allMatch(ReplicatedLog::isCaughtUp));
    deposed = leader();
    append("first ");

    cutOff = deposed;
    for (int entry = 0; entry < LOST_ENTRIES; entry++) {
      logs.get(deposed).append("lost ".getBytes(UTF_8));
    }
    append("second ");
    // An erasure covers only what the member has applied, which on the follower may be nothing yet.
    await(() -> others().allMatch(node -> machines.get(node).text().endsWith("second ")));
    others().map(node -> logs.get(node).erase()).toList().forEach(CompletableFuture::join);
    // The next leader still offers its first entry, which would cut the lost ones off. Not so the
    // one after it, which has only the snapshot to offer.
    int next = leader();
    successor = others().filter(node -> node != next).findAny().orElseThrow();
    handOver(successor);
  }

  @AfterEach
  void stop() {
    logs.values().forEach(ReplicatedLog::close);
  }

  @Test
  void whenItLeadsAgainItDoesNotPassOnWhatWasNeverCommitted() throws InterruptedException {
    rejoin();
    handOver(deposed);

    logs.get(successor).close();
    DurableFiles.deleteTree(logOf(successor));
    open(successor);
    append("third");

    await(() -> machines.get(successor).text().endsWith("third"));
    assertThat(machines.get(successor).text()).isEqualTo("first second third");
  }

  @Test
  void theMembersAndTheSnapshotAreSyncedBeforeTheSnapshotIsPutInPlace() throws Exception {
    Path own = RaftLogVerifier.foldersIn(logOf(deposed)).getFirst();

    List<String> synced = Syncs.below(own, this::rejoin);

    // Ratis receives a snapshot in this folder, and puts it in place by renaming.
    assertThat(
            synced.stream().map(file -> file.replaceAll("^tmp/.*/snapshot[._\\d]+$", "received")))
        .containsSubsequence(
            RaftLogVerifier.MEMBERS + ".checked" + DurableFiles.TEMPORARY_SUFFIX, "received");
  }

  /** The state machine's sync may come after the leader has sent further entries. */
  @Test
  void theSnapshotsNewNameIsSyncedForTheReplyAsWellAsForTheStateMachine() throws Exception {
    Path own = RaftLogVerifier.foldersIn(logOf(deposed)).getFirst();

    assertThat(Syncs.below(own, this::rejoin)).containsSubsequence("", "");
  }

  @Test
  void aSnapshotFromAnEarlierTermDoesNotBringItsMembersBack() {
    var wires = new FaultyRpc(successor);
    RejoinGuard.TermAndConfig before = wires.call(successor, new GetTermAndConfig(0), 0).join();
    var offer = InstallSnapshotRequestProto.newBuilder().setLeaderTerm(before.term() - 1);
    offer
        .getServerRequestBuilder()
        .setRequestorId(RatisTransport.peerId(deposed).toByteString())
        .getRaftGroupIdBuilder()
        .setId(RaftGroupId.valueOf(new UUID(1, 0)).toByteString());
    offer.getSnapshotChunkBuilder().setDone(true);
    offer
        .getLastRaftConfigurationLogEntryProtoBuilder()
        .getConfigurationEntryBuilder()
        .addPeers(GroupReconfigurer.peers(List.of(deposed)).getFirst().getRaftPeerProto());

    wires
        .call(
            successor,
            new RaftCall(
                0, new Opening(deposed, 1), Verb.INSTALL_SNAPSHOT, offer.build().toByteArray()),
            0)
        .join();

    assertThat(wires.call(successor, new GetTermAndConfig(0), 0).join().electorates())
        .isEqualTo(before.electorates());
  }

  private void rejoin() throws InterruptedException {
    cutOff = RpcException.NOBODY;
    await(() -> machines.get(deposed).hasJumped());
  }

  private void open(int node) {
    machines.put(node, new Text());
    var endpoint = new LoopRpc(new FaultyRpc(node), new ThreadEventLoop("member-" + node));
    logs.put(
        node,
        new RatisLogFactory(endpoint, false)
            .open(
                0, logOf(node), MEMBERS, RecoveryEpoch.FIRST, Long.MAX_VALUE, machines.get(node)));
  }

  private Path logOf(int node) {
    return folder.resolve(node + "/log");
  }

  private Stream<Integer> others() {
    return MEMBERS.stream().filter(node -> node != cutOff);
  }

  private int leader() throws InterruptedException {
    while (true) {
      for (int node : others().toList()) {
        if (logs.get(node).isLeader()) {
          return node;
        }
      }
      Thread.sleep(10);
    }
  }

  private void append(String word) throws InterruptedException {
    logs.get(leader()).append(word.getBytes(UTF_8)).join();
  }

  private void handOver(int to) throws InterruptedException {
    List<Integer> wanted = Stream.concat(Stream.of(to), MEMBERS.stream()).distinct().toList();
    for (int leader = leader(); leader != to; leader = leader()) {
      logs.get(leader).reconfigure(wanted, true);
      Thread.sleep(100);
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  private final class FaultyRpc extends InProcessRpc {
    FaultyRpc(int self) {
      super(self, handlers);
    }

    @Override
    @SuppressWarnings("unchecked") // A Request<R> is answered with an R.
    public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
      var handler = handlers.get(List.of(node, request.getClass()));
      return handler == null || self == cutOff || node == cutOff
          ? failedFuture(RpcException.declined("out of reach"))
          : (CompletableFuture<R>) handler.apply(request);
    }
  }
}
