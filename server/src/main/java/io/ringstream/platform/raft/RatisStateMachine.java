package io.ringstream.platform.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.io.ByteSource;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.FatalExit;
import io.ringstream.platform.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link ReplicatedStateMachine} under Ratis, and decides when to take snapshots and trim
 * the log.
 */
final class RatisStateMachine<R> extends BaseStateMachine {

  private static final Logger LOG = LoggerFactory.getLogger(RatisStateMachine.class);

  static final long ERASE_DELAY_MILLIS = 300;
  private static final long ENTRY_OVERHEAD_BYTES = 256;

  private final ReplicatedStateMachine<R> machine;
  private final RejoinGuard rejoinGuard;
  private final long snapshotBytes;
  private final Supplier<Collection<Long>> syncedByFollowers;
  private final SnapshotStore storage = new SnapshotStore();
  private @Nullable Path logFolder;
  private @Nullable RaftServer server;
  private @Nullable IncomingSnapshot incoming;
  private long bytesSinceSnapshot;

  /** An erasure that comes in the middle of a batch waits for its end. */
  private boolean owesErasure;

  private volatile @Nullable LogDurability durability;
  private boolean folderIsReleased;
  private volatile long lastDataIndex = -1;
  private volatile LogEntryId lastBegun = LogEntryId.NONE;

  /** The result of an entry. It goes only to the member that appended it, so it needs no bytes. */
  record Outcome<R>(R result) implements Message {
    @Override
    public ByteString getContent() {
      return ByteString.EMPTY;
    }
  }

  RatisStateMachine(
      ReplicatedStateMachine<R> machine,
      RejoinGuard rejoinGuard,
      long snapshotBytes,
      Supplier<Collection<Long>> syncedByFollowers) {
    this.syncedByFollowers = syncedByFollowers;
    this.machine = machine;
    this.rejoinGuard = rejoinGuard;
    this.snapshotBytes = snapshotBytes;
  }

  /** Returns an index after which no entry has reached the state machine. */
  long lastDataIndex() {
    return lastDataIndex;
  }

  /** Returns an entry after which none has begun to be applied. */
  LogEntryId lastApplied() {
    LogEntryId finished = idOf(getLastAppliedTermIndex());
    LogEntryId begun = lastBegun;
    return begun.isAtLeast(finished) ? begun : finished;
  }

  boolean lacksSkippedData() {
    return machine.lacksSkippedData();
  }

  long unappliedEntries() {
    try {
      RaftLog log = requireNonNull(server).getDivision(getGroupId()).getRaftLog();
      return Math.max(0, log.getNextIndex() - 1 - lastApplied().index());
    } catch (IOException | IllegalStateException | IllegalArgumentException closed) {
      return 0;
    }
  }

  /** The size of the log's files that hold entries which have yet to be applied. */
  long unappliedBytes() {
    return unappliedEntries() == 0 ? 0 : LogFile.bytesAfter(logFolder(), lastApplied().index());
  }

  LogEntryId lastOfSnapshot() {
    SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
    return snapshot == null ? LogEntryId.NONE : idOf(snapshot.getTermIndex());
  }

  static LogEntryId idOf(@Nullable TermIndex entry) {
    return entry == null ? LogEntryId.NONE : new LogEntryId(entry.getTerm(), entry.getIndex());
  }

  @Override
  public void initialize(RaftServer raft, RaftGroupId group, RaftStorage raftStorage)
      throws IOException {
    super.initialize(raft, group, raftStorage);
    server = raft;
    logFolder = raftStorage.getStorageDir().getCurrentDir().toPath();
    durability = new LogDurability(raft.getDivision(group), raftStorage, groupNumber() < 0);
    storage.init(raftStorage);
    // Nothing writes here yet, and from now on only the log's own folder changes.
    DurableFiles.syncTree(raftStorage.getStorageDir().getRoot().toPath());
    machine.openStored(load());
    getLifeCycle().transition(LifeCycle.State.STARTING);
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logged = transaction.getLogEntry();
    ByteString entry = logged.getStateMachineLogEntry().getLogData();
    lastBegun = new LogEntryId(logged.getTerm(), logged.getIndex());
    try {
      durability().secureCommitted();
      if (LogEntryCodec.kindOf(entry) == LogEntryCodec.DATA) {
        lastDataIndex = logged.getIndex();
      }
      machine.noteTerm(logged.getTerm());
      Message outcome = apply(entry);
      updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
      bytesSinceSnapshot += entry.size() + ENTRY_OVERHEAD_BYTES;
      owesErasure |= LogEntryCodec.kindOf(entry) == LogEntryCodec.ERASE;
      if ((owesErasure || bytesSinceSnapshot >= snapshotBytes || machine.wantsSnapshot())
          && machine.canSnapshot()) {
        snapshot(TermIndex.valueOf(logged), owesErasure);
        owesErasure = false;
      }
      return completedFuture(outcome);
    } catch (IOException | RuntimeException failure) {
      throw FatalExit.because("a committed entry could not be applied", failure);
    }
  }

  /** Is called before each part of a snapshot, on the thread that hands the part to Ratis. */
  void expect(IncomingSnapshot snapshot) {
    incoming = snapshot;
  }

  /** Ratis has accepted the last part of the leader's snapshot, and puts it in place next. */
  @Override
  public void pause() {
    // A member that has restarted does not know which of its entries were committed.
    if (requireNonNull(incoming).hasUnappliedEntries()) {
      salvage(incoming.member().getRaftLog());
    }
    incoming.makeWay(durability());
    machine.beginJump();
    incoming = null;
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  /** Ratis has put the leader's snapshot in place. Its name must be durable before it is used. */
  @Override
  public void reinitialize() throws IOException {
    ByteSource snapshot = requireNonNull(load());
    storage.save(getLastAppliedTermIndex(), snapshot::copyTo);
    DurableFiles.syncDirectory(requireNonNull(requireNonNull(logFolder).getParent()));
    machine.jumpToStored(snapshot);
    bytesSinceSnapshot = 0;
    getLifeCycle().transition(LifeCycle.State.STARTING);
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  @Override
  public void notifyLeaderReady() {
    int group = groupNumber();
    LOG.info("Node {} leads {}", getId(), group < 0 ? "the controller" : "shard " + group);
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    throw FatalExit.because("the log could not be written", cause);
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
    durability().requireMembersWritten(index);
  }

  /** Ratis calls this before it removes any entry. */
  @Override
  public CompletableFuture<Void> truncate(long index) {
    durability().beforeTruncating(index);
    return completedFuture(null);
  }

  private int groupNumber() {
    return (int) getGroupId().getUuid().getLeastSignificantBits();
  }

  Path logFolder() {
    return requireNonNull(logFolder);
  }

  LogDurability durability() {
    return requireNonNull(durability);
  }

  /** Runs before any reply to a peer. */
  void syncLogFolder() {
    durability().syncFolder();
  }

  /**
   * Gives the state machine all that follows the snapshot, as far as it can be read. The folder is
   * not released meanwhile.
   */
  synchronized void salvage(RaftLog log) {
    if (folderIsReleased) {
      throw RpcException.unknown("the log is closed");
    }
    if (!machine.needsSalvage()) {
      return;
    }
    SingleFileSnapshotInfo own = storage.getLatestSnapshot();
    byte[] snapshot;
    try {
      snapshot = own == null ? null : RaftLogVerifier.readSnapshot(own.getFile().getPath());
    } catch (IOException | UncheckedIOException damage) {
      LOG.warn("The entries after a damaged snapshot cannot be kept: {}", damage.getMessage());
      return;
    }
    try {
      machine.salvage(snapshot, new DataEntryIterator(log, own == null ? 0 : own.getIndex() + 1));
    } catch (RuntimeException failure) {
      throw FatalExit.because("the entries of a log that is dropped could not be kept", failure);
    }
  }

  /** The folder may be deleted next, while a call from a peer has yet to reply. */
  synchronized void releaseFolder() {
    folderIsReleased = true;
    if (durability != null) {
      durability.close();
    }
  }

  private Message apply(ByteString entry) {
    switch (LogEntryCodec.kindOf(entry)) {
      case LogEntryCodec.DATA -> {
        return new Outcome<>(machine.apply(LogEntryCodec.dataOf(entry)));
      }
      case LogEntryCodec.NONCE -> rejoinGuard.applied(LogEntryCodec.nonceOf(entry));
      case LogEntryCodec.FILLER, LogEntryCodec.ERASE -> {}
      default -> throw new IllegalStateException("the log holds an entry of a newer version");
    }
    return Message.EMPTY;
  }

  private @Nullable ByteSource load() throws IOException {
    ByteSource bytes = storage.load();
    SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
    if (snapshot != null) {
      setLastAppliedTermIndex(snapshot.getTermIndex());
      lastDataIndex = snapshot.getIndex();
    }
    return bytes;
  }

  private void snapshot(TermIndex at, boolean erase) throws IOException {
    SingleFileSnapshotInfo previous = storage.getLatestSnapshot();
    storage.save(at, machine.snapshotContent());
    bytesSinceSnapshot = 0;
    // The log normally reaches back one snapshot further, so that a short absence needs no more.
    var trimmer =
        new LogTrimmer(
            requireNonNull(server).getDivision(getGroupId()).getRaftLog(),
            machine.needsSalvage() ? syncedByFollowers : List::of);
    if (erase) {
      trimmer.trimThrough(at.getIndex(), ERASE_DELAY_MILLIS);
    } else if (previous != null) {
      trimmer.trimThrough(previous.getIndex(), 0);
    }
  }
}
