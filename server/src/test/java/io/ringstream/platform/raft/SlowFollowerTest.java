package io.ringstream.platform.raft;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ThreadEventLoop;
import io.ringstream.platform.raft.RaftMessages.RaftCall;
import io.ringstream.platform.raft.RaftMessages.Verb;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three real members in one process, one of which has a disk that stalls at the worst moment. */
@Timeout(120)
class SlowFollowerTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final int ENTRY_BYTES = 1 << 20;
  private static final int ENTRIES_A_SNAPSHOT = 3;

  private final Map<List<?>, Function<Object, CompletableFuture<?>>> handlers =
      new ConcurrentHashMap<>();
  private final List<Count> machines = new ArrayList<>();
  private final List<ReplicatedLog<Long>> logs = new ArrayList<>();
  private final Semaphore snapshotsOffered = new Semaphore(0);
  private final CompletableFuture<Void> stalled = new CompletableFuture<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private volatile int slow = RpcException.NOBODY;
  private volatile boolean isCutOff;
  private volatile Step stallsAt = Step.NONE;
  private long appended;

  private enum Step {
    NONE,
    SNAPSHOT,
    JUMP
  }

  @BeforeEach
  void start(@TempDir Path folder) throws InterruptedException {
    for (int node : MEMBERS) {
      machines.add(new Count(node));
      var endpoint = new LoopRpc(new FaultyRpc(node), new ThreadEventLoop("member-" + node));
      logs.add(
          new RatisLogFactory(endpoint, false)
              .open(
                  0,
                  folder.resolve(node + "/log"),
                  MEMBERS,
                  RecoveryEpoch.FIRST,
                  (long) ENTRIES_A_SNAPSHOT * ENTRY_BYTES,
                  machines.getLast()));
    }
    while (!logs.stream().allMatch(ReplicatedLog::isCaughtUp)) {
      Thread.sleep(10);
    }
    slow = (logs.getFirst().leader() + 1) % MEMBERS.size();
  }

  @AfterEach
  void stop() {
    released.complete(null);
    logs.forEach(ReplicatedLog::close);
  }

  @Test
  void itsOwnLateSnapshotDoesNotReplaceTheLeadersNewerOne() throws Exception {
    stallsAt = Step.SNAPSHOT;
    while (!stalled.isDone()) {
      append();
    }
    leaveBehind();

    assertCatchesUp();
  }

  @Test
  void aSnapshotThatComesWhileItLoadsAnotherIsLoadedToo() throws Exception {
    stallsAt = Step.JUMP;
    leaveBehind();
    stalled.get();
    leaveBehind();

    assertCatchesUp();
  }

  /** Returns once the follower has replied to a snapshot that it needs. */
  private void leaveBehind() throws InterruptedException {
    isCutOff = true;
    for (int entry = 0; entry < 5 * ENTRIES_A_SNAPSHOT; entry++) {
      append();
    }
    snapshotsOffered.drainPermits();
    isCutOff = false;
    snapshotsOffered.acquire();
  }

  private void assertCatchesUp() throws InterruptedException {
    released.complete(null);
    append();
    while (machines.get(slow).entries < appended) {
      Thread.sleep(10);
    }
  }

  /** On a busy machine the lead may move. */
  private void append() throws InterruptedException {
    for (int node = 0; ; node = (node + 1) % MEMBERS.size()) {
      try {
        appended = logs.get(node).append(new byte[ENTRY_BYTES]).get();
        return;
      } catch (ExecutionException _) {
        Thread.sleep(1);
      }
    }
  }

  /** Counts entries. */
  private final class Count implements ReplicatedStateMachine<Long> {
    private final int node;
    private volatile long entries;

    Count(int node) {
      this.node = node;
    }

    @Override
    public Long apply(byte[] entry) {
      long next = entries + 1;
      entries = next;
      return next;
    }

    @Override
    public boolean canSnapshot() {
      return true;
    }

    @Override
    public boolean needsSalvage() {
      return false;
    }

    @Override
    public byte[] snapshot() {
      take(Step.SNAPSHOT);
      return ByteBuffer.allocate(Long.BYTES).putLong(entries).array();
    }

    @Override
    public void open(byte[] snapshot) {
      entries = snapshot == null ? 0 : ByteBuffer.wrap(snapshot).getLong();
    }

    @Override
    public void jumpTo(byte[] snapshot) {
      take(Step.JUMP);
      open(snapshot);
    }

    private void take(Step step) {
      if (node == slow && step == stallsAt) {
        stalled.complete(null);
        released.join();
      }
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
      boolean isVote = request instanceof RaftMessages.AskVote;
      // The slow one is never elected, and cannot be reached while it is cut off.
      if (handler == null || (self == slow && isVote) || (node == slow && isCutOff)) {
        return failedFuture(RpcException.declined("out of reach"));
      }
      return (CompletableFuture<R>)
          handler
              .apply(request)
              .whenComplete(
                  (_, _) -> {
                    if (node == slow
                        && request instanceof RaftCall call
                        && call.verb() == Verb.INSTALL_SNAPSHOT) {
                      snapshotsOffered.release();
                    }
                  });
    }
  }
}
