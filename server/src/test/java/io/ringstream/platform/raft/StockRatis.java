package io.ringstream.platform.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Member 0 of a group, run by Ratis with none of Ringstream's corrections. The test plays the other
 * members. It uses only Ratis and the JDK, so that it can go upstream with a report.
 */
final class StockRatis implements AutoCloseable {
  private static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(1, 0));
  private static final Map<String, String> NO_ELECTIONS =
      Map.of("rpc.timeout.min", "1000s", "rpc.timeout.max", "2000s");

  final IdleStateMachine machine = new IdleStateMachine();
  final RaftServer server;
  final RaftServer.Division division;

  /** Answers this member's requests for votes. All its other requests fail. */
  interface Voters extends Function<RequestVoteRequestProto, RequestVoteReplyProto> {}

  /** Starts a follower that never stands for election. */
  StockRatis(Path folder, int... members) throws IOException {
    this(folder, NO_ELECTIONS, _ -> RequestVoteReplyProto.getDefaultInstance(), members);
  }

  StockRatis(Path folder, Map<String, String> settings, Voters voters, int... members)
      throws IOException {
    var properties = new RaftProperties();
    settings.forEach((key, value) -> properties.set("raft.server." + key, value));
    properties.set("raft.server.storage.dir", folder.toString());
    properties.set("raft.rpc.type", StubRpc.class.getName());
    var parameters = new Parameters();
    parameters.put("voters", voters, Voters.class);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf("0"))
            .setGroup(RaftGroup.valueOf(GROUP, peers(members)))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(properties)
            .setParameters(parameters)
            .setStateMachine(machine)
            .build();
    division = server.getDivision(GROUP);
    server.start();
  }

  RaftLog log() {
    return division.getRaftLog();
  }

  Path root() {
    return division.getRaftStorage().getStorageDir().getRoot().toPath();
  }

  List<Integer> members() {
    return division.getRaftConf().getCurrentPeers().stream()
        .map(peer -> Integer.valueOf(peer.getId().toString()))
        .sorted()
        .toList();
  }

  /** Sends entries of one term, which follow an entry of the same term, as member 1. */
  AppendEntriesReplyProto append(long committed, LogEntryProto... entries) throws IOException {
    long term = entries[0].getTerm();
    long previous = entries[0].getIndex() - 1;
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(fromLeader())
            .setLeaderTerm(term)
            .setLeaderCommit(committed)
            .addAllEntries(List.of(entries));
    if (previous >= 0) {
      request.setPreviousLog(TermIndex.valueOf(term, previous).toProto());
    }
    return server.appendEntries(request.build());
  }

  /** Sends a snapshot in one chunk, as member 1 and as the leader of the snapshot's term. */
  InstallSnapshotResult install(long term, long index, LogEntryProto configuration)
      throws IOException {
    byte[] bytes = "state".getBytes(UTF_8);
    var request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(fromLeader())
            .setLeaderTerm(term)
            .setLastRaftConfigurationLogEntryProto(configuration);
    request
        .getSnapshotChunkBuilder()
        .setRequestId("request")
        .setTermIndex(TermIndex.valueOf(term, index).toProto())
        .setDone(true)
        .addFileChunksBuilder()
        .setFilename("sm/" + SimpleStateMachineStorage.getSnapshotFileName(term, index))
        .setData(ByteString.copyFrom(bytes))
        .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(bytes)))
        .setDone(true);
    return server.installSnapshot(request.build()).getResult();
  }

  void awaitApplied(long index) throws InterruptedException {
    await(() -> division.getInfo().getLastAppliedIndex() >= index);
  }

  static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  static LogEntryProto data(long term, long index) {
    var entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index);
    entry
        .getStateMachineLogEntryBuilder()
        .setClientId(ByteString.copyFrom(new byte[16]))
        .setCallId(index)
        .setLogData(ByteString.copyFromUtf8("data"));
    return entry.build();
  }

  static LogEntryProto configuration(long term, long index, int... members) {
    var entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index);
    peers(members)
        .forEach(peer -> entry.getConfigurationEntryBuilder().addPeers(peer.getRaftPeerProto()));
    return entry.build();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private static List<RaftPeer> peers(int... members) {
    return Arrays.stream(members)
        .mapToObj(id -> RaftPeer.newBuilder().setId(Integer.toString(id)).build())
        .toList();
  }

  private static RaftRpcRequestProto fromLeader() {
    var request = RaftRpcRequestProto.newBuilder().setRequestorId(ByteString.copyFromUtf8("1"));
    request.getRaftGroupIdBuilder().setId(GROUP.toByteString());
    return request.build();
  }

  /** Has no state, and lets a test act while Ratis installs a snapshot. */
  static final class IdleStateMachine extends BaseStateMachine {
    final AtomicInteger reloads = new AtomicInteger();
    volatile boolean failsNextTransaction;
    volatile Runnable onPause = () -> {};
    volatile CompletableFuture<Void> reloadGate = completedFuture(null);
    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();

    @Override
    public void initialize(RaftServer raft, RaftGroupId group, RaftStorage raftStorage)
        throws IOException {
      super.initialize(raft, group, raftStorage);
      storage.init(raftStorage);
      if (storage.getLatestSnapshot() != null) {
        setLastAppliedTermIndex(storage.getLatestSnapshot().getTermIndex());
      }
      run();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
      return storage;
    }

    @Override
    public TransactionContext startTransaction(LogEntryProto entry, RaftPeerRole role) {
      if (failsNextTransaction) {
        failsNextTransaction = false;
        throw new IllegalStateException("a planted failure");
      }
      return super.startTransaction(entry, role);
    }

    @Override
    public void pause() {
      onPause.run();
      if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
        getLifeCycle().transition(LifeCycle.State.PAUSED);
      }
    }

    @Override
    public void reinitialize() {
      setLastAppliedTermIndex(storage.loadLatestSnapshot().getTermIndex());
      reloads.incrementAndGet();
      reloadGate.join();
      run();
    }

    private void run() {
      getLifeCycle().transition(LifeCycle.State.STARTING);
      getLifeCycle().transition(LifeCycle.State.RUNNING);
    }
  }

  /** Ratis makes this from its name. */
  public static final class StubRpc implements RpcType {
    @Override
    public String name() {
      return StubRpc.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      Voters voters = parameters.get("voters", Voters.class);
      InvocationHandler handler =
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "newRaftServerRpc" -> proxy;
                case "getRpcType" -> this;
                case "getInetSocketAddress" -> new InetSocketAddress(0);
                case "requestVote" -> voters.apply((RequestVoteRequestProto) arguments[0]);
                case "appendEntries", "installSnapshot" -> throw new IOException("unreachable");
                default ->
                    method.isDefault()
                        ? InvocationHandler.invokeDefault(proxy, method, arguments)
                        : null;
              };
      Class<?>[] roles = {ServerFactory.class, RaftServerRpc.class};
      return (RpcFactory) Proxy.newProxyInstance(getClass().getClassLoader(), roles, handler);
    }
  }
}
