package io.ringstream.platform.raft;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import io.ringstream.platform.config.DiskTrust;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.RaftMessages.AppendErasure;
import io.ringstream.platform.raft.RaftMessages.AppendNonce;
import io.ringstream.platform.raft.RaftMessages.AskHolds;
import io.ringstream.platform.raft.RaftMessages.AskOpening;
import io.ringstream.platform.raft.RaftMessages.AskVote;
import io.ringstream.platform.raft.RaftMessages.ConfirmLeadership;
import io.ringstream.platform.raft.RaftMessages.ConfirmTerm;
import io.ringstream.platform.raft.RaftMessages.GetTermAndConfig;
import io.ringstream.platform.raft.RaftMessages.RaftCall;
import io.ringstream.platform.raft.RaftMessages.Rejoin;
import io.ringstream.platform.raft.RaftMessages.Reopen;
import io.ringstream.platform.raft.ReplicatedLog.Growth;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens this node's Raft logs, and dispatches incoming messages to the log of their group. */
public final class RatisLogFactory implements ReplicatedLog.Factory {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLogFactory.class);
  private static final long ASK_MILLIS = 3_000;
  private static final long RECOUNT_EVERY_MILLIS = 250;
  private static final long SWEEP_EVERY_MILLIS = 10_000;

  private final LoopRpc endpoint;
  private final DiskTrust trust;
  private final LogReservations room;
  private final Map<Integer, RatisLog<?>> logs = new ConcurrentHashMap<>();
  private final Set<Integer> handingOver = ConcurrentHashMap.newKeySet();

  // Ratis blocks while it syncs. Threads are bounded: a peer has one call a group under way.
  private final Executor blocking =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-", 0).factory());

  private interface Step<R> {
    R on(RatisLog<?> log) throws IOException;
  }

  RatisLogFactory(LoopRpc endpoint, boolean trustDisk) {
    this(endpoint, trustDisk ? DiskTrust.LATEST : DiskTrust.NONE, DiskLedger.unlimited());
  }

  public RatisLogFactory(LoopRpc endpoint, DiskTrust trust, DiskLedger ledger) {
    this.room = new LogReservations(ledger, this::unappliedBytes);
    this.endpoint = endpoint;
    this.trust = trust;
    // A log that has left this node would otherwise retain its state machine, and with it a shard's
    // deduplication table.
    endpoint.loop().every(SWEEP_EVERY_MILLIS, () -> logs.values().removeIf(log -> !log.isAlive()));
    recountLater();
    Rpc peers = endpoint.peers();
    peers.whenConnectionBreaks(
        node ->
            endpoint
                .loop()
                .execute(
                    () -> logs.values().forEach(log -> log.leaderWatch().connectionBroke(node))));
    peers.serve(RaftCall.class, call -> run(call.group(), log -> log.responder().handle(call)));
    peers.serve(AskVote.class, ask -> run(ask.group(), log -> log.responder().vote(ask)));
    peers.serve(GetTermAndConfig.class, ask -> run(ask.group(), RatisLog::standing));
    peers.serve(AskOpening.class, ask -> run(ask.group(), log -> log.fence().own(), Runnable::run));
    peers.serve(
        Rejoin.class,
        ask ->
            run(ask.group(), log -> log.fence().requireNoRival(ask.from()))
                .thenCompose(checked -> checked)
                .thenCompose(rejoining -> run(ask.group(), log -> log.welcome(rejoining))));
    peers.serve(Reopen.class, ask -> run(ask.group(), log -> log.fence().reopen(ask.replaced())));
    peers.serve(AskHolds.class, ask -> run(ask.group(), log -> log.responder().holds(ask)));
    // Every fresh question waits for this request, and its handler never blocks.
    peers.serve(
        ConfirmTerm.class,
        ask -> run(ask.group(), log -> log.responder().confirm(ask), Runnable::run));
    peers.serve(
        ConfirmLeadership.class, ask -> done(run(ask.group(), RatisLog::confirmLeadership)));
    peers.serve(
        AppendNonce.class,
        ask -> done(run(ask.group(), log -> log.submit(LogEntryCodec.nonce(ask.nonce())))));
    peers.serve(
        AppendErasure.class,
        ask ->
            done(
                run(
                    ask.group(),
                    log ->
                        log.submit(LogEntryCodec.filler())
                            .thenCompose(_ -> log.submit(LogEntryCodec.erase())))));
  }

  /**
   * A log that is proven to be damaged is set aside and comes back from the others, as after a
   * wipe. Any other failure stops the node, since the log may be sound and the only copy left.
   */
  @Override
  public <R> ReplicatedLog<R> open(
      int group,
      Path folder,
      List<Integer> members,
      RecoveryEpoch epoch,
      long snapshotBytes,
      ReplicatedStateMachine<R> machine) {
    try {
      try {
        return start(group, folder, members, epoch, snapshotBytes, machine);
      } catch (CorruptFileException damage) {
        if (members.size() == 1) {
          throw new IOException("the log in " + folder + " cannot be read", damage);
        }
        setAside(folder, damage);
        return start(group, folder, members, epoch.unvouched(), snapshotBytes, machine);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public boolean setAsideIfUnreadable(int group, Path folder, List<Integer> members) {
    try {
      requireReadable(folder);
      return false;
    } catch (UncheckedIOException failure) {
      if (!isBadSector(failure, group, members)) {
        throw failure;
      }
      setAside(folder, failure);
      return true;
    }
  }

  @Override
  public void requireReadable(Path folder) {
    try {
      hasOneMember(folder);
      isCopy(folder);
    } catch (UncheckedIOException failure) {
      throw new UncheckedIOException("Cannot read the log in " + folder, failure.getCause());
    }
  }

  private static void setAside(Path folder, Exception damage) {
    LOG.warn(
        "The log in {} cannot be read, and will be copied from the other members: {}",
        folder,
        damage.getMessage());
    RaftReplicaHandle.setAside(folder);
  }

  /**
   * Like {@link ReplicatedLog#handOver}, if that group's log is open. Any thread may call, and it
   * never waits: a stuck thread may hold the log's locks.
   */
  public void handOver(int group, List<Integer> successors) {
    if (handingOver.add(group)) {
      run(
              group,
              log -> {
                log.handOver(successors);
                return group;
              })
          .whenComplete((_, _) -> handingOver.remove(group));
    }
  }

  @Override
  public boolean hasOneMember(Path folder) {
    try {
      List<Path> own = RaftLogVerifier.foldersIn(folder);
      return !own.isEmpty() && LogRecovery.hasOneMember(own.getFirst());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public boolean isEmpty(Path folder) {
    try {
      List<Path> own = RaftLogVerifier.foldersIn(folder);
      return own.isEmpty() || LogRecovery.plan(own.getFirst(), true).lastIndex() < 0;
    } catch (CorruptFileException _) {
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public boolean reaches(Path folder, LogEntryId entry) {
    try {
      List<Path> own = RaftLogVerifier.foldersIn(folder);
      if (own.isEmpty()) {
        return LogEntryId.NONE.isAtLeast(entry);
      }
      LogRecovery log = LogRecovery.plan(own.getFirst(), true);
      return new LogEntryId(log.lastTerm(), log.lastIndex()).isAtLeast(entry);
    } catch (CorruptFileException _) {
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public Growth growthOf(int group, List<Integer> members) {
    var growth = Growth.DENIED;
    for (var reply : askOthers(members, new GetTermAndConfig(group))) {
      Optional<RejoinGuard.TermAndConfig> its = reply.join();
      if (its.isEmpty()) {
        growth = Growth.UNKNOWN;
      } else if (showsGrowth(its.get())) {
        return Growth.SHOWN;
      }
    }
    return growth;
  }

  /** No list without the old one is logged before the sole member has committed the change. */
  private static boolean showsGrowth(RejoinGuard.TermAndConfig its) {
    return its.membersIndex() >= 0 && its.electorates().stream().allMatch(all -> all.size() > 1);
  }

  private long unappliedBytes() {
    return logs.values().stream().mapToLong(log -> log.machine().unappliedBytes()).sum();
  }

  private void recountLater() {
    Runnable recount =
        () -> {
          try {
            room.recount();
          } finally {
            endpoint.loop().execute(this::recountLater);
          }
        };
    endpoint.loop().after(RECOUNT_EVERY_MILLIS, () -> blocking.execute(recount));
  }

  @Override
  public boolean trustsDisk() {
    return trust != DiskTrust.NONE;
  }

  @Override
  public boolean isCopy(Path folder) {
    try {
      return RaftLogVerifier.isCopy(folder);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private <R> RatisLog<R> start(
      int group,
      Path folder,
      List<Integer> members,
      RecoveryEpoch epoch,
      long snapshotBytes,
      ReplicatedStateMachine<R> machine)
      throws IOException {
    DurableFiles.createDirectories(folder);
    CopiedLog copy = null;
    for (Path own : RaftLogVerifier.foldersIn(folder)) {
      LogRecovery recovery = plan(group, own, members);
      if (epoch.kind() == RecoveryEpoch.Kind.UNWITNESSED
          && members.size() == 1
          && !trustsDisk()
          && recovery.mayHaveLostItsLastEntry()) {
        throw new StartupException(
            "The last entry of the log in "
                + folder
                + " is incomplete or may be missing. "
                + LogRecovery.LAST_ENTRY_REMEDY);
      }
      if (!trustsDisk()
          && epoch.kind() == RecoveryEpoch.Kind.UNWITNESSED
          && ProgressName.isAheadOfLog(own)) {
        String problem =
            "An older copy was written over the log in %s, and this node's newer files do not fit it. Unless other nodes have the latest state, empty the data folder and copy it again."
                .formatted(folder);
        if (members.size() == 1) {
          throw new StartupException(problem);
        }
        LOG.warn("{}", problem);
      }
      // A witness allows for any number of old disks.
      if (epoch.kind() == RecoveryEpoch.Kind.UNWITNESSED && CopiedLog.isIn(own)) {
        LOG.info("The log in {} is a copy, so its vote counts less until it has caught up", folder);
        copy = CopiedLog.note(own, recovery.lastTerm());
      }
      recovery.carryOut(epoch);
    }
    RaftLogVerifier.dropOvertakenFiles(folder);
    var log =
        new RatisLog<>(
            group, folder, members, epoch, copy, snapshotBytes, machine, endpoint, blocking, room);
    try {
      boolean acceptsLoss = trust == DiskTrust.DESPITE_LOSS;
      log.start(copy == null ? trustsDisk() : acceptsLoss, acceptsLoss);
    } catch (IOException | RuntimeException failure) {
      log.close();
      throw failure;
    }
    logs.put(group, log);
    room.recount();
    return log;
  }

  private LogRecovery plan(int group, Path own, List<Integer> members) throws IOException {
    try {
      return LogRecovery.plan(own, members.size() == 1);
    } catch (IOException | UncheckedIOException failure) {
      if (isBadSector(failure, group, members)) {
        String cause = Throwables.getRootCause(failure).getMessage();
        throw new CorruptFileException(own, "it cannot be read (" + cause + ")");
      }
      throw failure;
    }
  }

  /**
   * A bad sector fails every start, so it counts as damage. But a failed read may also pass, and
   * strike all members at once. So it counts only if the group has a leader without this member.
   */
  private boolean isBadSector(Exception failure, int group, List<Integer> members) {
    // Only a failed read has no class of its own.
    return Throwables.getRootCause(failure).getClass() == IOException.class
        && isLedByAnother(group, members);
  }

  private boolean isLedByAnother(int group, List<Integer> members) {
    return askOthers(members, new ConfirmLeadership(group)).stream()
        .anyMatch(reply -> reply.join().isPresent());
  }

  /** The reply of a member that fails or is silent is empty. */
  private <R> List<CompletableFuture<Optional<R>>> askOthers(
      List<Integer> members, RpcRequest<R> request) {
    return members.stream()
        .filter(member -> member != endpoint.self())
        .map(member -> endpoint.peers().call(member, request, ASK_MILLIS))
        .map(call -> call.handle((reply, _) -> Optional.ofNullable(reply)))
        .toList();
  }

  private <R> CompletableFuture<R> run(int group, Step<R> step) {
    return run(group, step, blocking);
  }

  private <R> CompletableFuture<R> run(int group, Step<R> step, Executor executor) {
    RatisLog<?> log = logs.get(group);
    if (log == null || !log.isAlive()) {
      return failedFuture(RpcException.declined("not a member of group " + group));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return step.on(log);
          } catch (IOException failure) {
            throw RpcException.unknown(failure.toString());
          }
        },
        executor);
  }

  private static <T> CompletableFuture<RpcRequest.Done> done(
      CompletableFuture<CompletableFuture<T>> submitted) {
    return submitted.thenCompose(appended -> appended).thenApply(_ -> RpcRequest.Done.DONE);
  }
}
