package io.ringstream.platform.raft;

import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.RaftMessages.AppendErasure;
import io.ringstream.platform.raft.RaftMessages.AppendNonce;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * One member's wait until its log's files hold no entry up to {@code through}. Ratis forgets a file
 * when it queues its deletion, so only the folder can tell.
 */
final class LogEraser {
  private static final long CALL_MILLIS = 2_000;
  private static final long POLL_MILLIS = 100;

  // Each erasure trims the leader's log again, so a member that lags must ask ever less often.
  private static final long FIRST_WAIT_MILLIS = 2 * RatisStateMachine.ERASE_DELAY_MILLIS;
  private static final long MAX_WAIT_MILLIS = 10_000;

  /** Ratis drops its queued deletions when it installs a snapshot. */
  private static final long ORPHAN_AFTER_MILLIS = 10_000;

  private final CompletableFuture<Done> erased = new CompletableFuture<>();
  private final int group;
  private final RatisLog<?> member;
  private final RatisStateMachine<?> machine;

  private final LoopRpc endpoint;
  private final Executor blocking;
  private final long through;
  private volatile long waitMillis = FIRST_WAIT_MILLIS;
  private volatile long askAtMillis;

  // The files that Ratis has forgotten, since when they are unchanged, and the log's end then.
  private List<Path> forgotten = List.of();
  private long forgottenMillis;
  private long forgottenBefore;

  LogEraser(
      int group,
      RatisLog<?> member,
      RatisStateMachine<?> machine,
      LoopRpc endpoint,
      Executor blocking) {
    this.group = group;
    this.member = member;
    this.machine = machine;

    this.endpoint = endpoint;
    this.blocking = blocking;
    this.through = machine.lastDataIndex();
  }

  CompletableFuture<Done> start() {
    // One erasure serves all members, so the followers leave it to the leader at first.
    askAtMillis = nowMillis() + (member.isLeader() ? waitMillis / 2 : 2 * waitMillis);
    pollLater();
    return erased;
  }

  private void pollLater() {
    endpoint
        .loop()
        .after(
            POLL_MILLIS,
            () ->
                CompletableFuture.supplyAsync(this::poll, blocking)
                    .whenComplete(
                        (isErased, failure) -> {
                          if (failure != null) {
                            erased.completeExceptionally(
                                RpcException.declined("the log cannot be read: " + failure));
                          } else if (isErased) {
                            erased.complete(Done.DONE);
                          } else {
                            pollLater();
                          }
                        }));
  }

  private boolean poll() {
    if (!member.isAlive()) {
      throw RpcException.declined("the log is closed");
    }
    RaftLog log = member.division().getRaftLog();
    long start = log.getStartIndex();
    boolean isEmptied =
        start == RaftLog.INVALID_LOG_INDEX && machine.lastOfSnapshot().index() >= through;
    if (start <= through && !isEmptied) {
      askIfDue(new AppendErasure(group));
      return false;
    }
    List<Path> left = filesLeft();
    if (left.isEmpty()) {
      machine.syncLogFolder();
      return true;
    }
    if (!left.equals(forgotten)) {
      forgotten = left;
      forgottenMillis = nowMillis();
      forgottenBefore = log.getNextIndex();
    } else if (nowMillis() - forgottenMillis >= ORPHAN_AFTER_MILLIS) {
      // Ratis works in order, so once it has written a later entry, no deletion is waiting.
      if (log.getFlushIndex() >= forgottenBefore) {
        left.forEach(DurableFiles::deleteTree);
      } else {
        askIfDue(new AppendNonce(group, 0));
      }
    }
    return false;
  }

  private void askIfDue(RpcRequest<Done> request) {
    if (nowMillis() >= askAtMillis) {
      askAtMillis = Long.MAX_VALUE;
      endpoint
          .call(member.leader(), request, CALL_MILLIS)
          .whenComplete(
              (_, failure) -> {
                askAtMillis = nowMillis() + waitMillis;
                long waited = waitMillis;
                waitMillis = failure == null ? Math.min(MAX_WAIT_MILLIS, 2 * waited) : waited;
              });
    }
  }

  private List<Path> filesLeft() {
    try (var files = Files.list(machine.logFolder())) {
      return files
          .filter(file -> LogFile.isOne(file) && LogFile.firstOf(file) <= through)
          .sorted()
          .toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private long nowMillis() {
    return endpoint.loop().nowMillis();
  }
}
