package io.ringstream.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.MemberElectionState;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.raft.ReplicatedStateMachine;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The log of a group of one, which keeps nothing. */
record LoneLog<R>(ReplicatedStateMachine<R> machine, Runnable whenAsked)
    implements ReplicatedLog<R> {
  @Override
  public CompletableFuture<R> append(byte[] entry) {
    return completedFuture(machine.apply(entry));
  }

  @Override
  public CompletableFuture<Done> erase() {
    machine.snapshot();
    return completedFuture(Done.DONE);
  }

  @Override
  public boolean isLeader() {
    return true;
  }

  @Override
  public CompletableFuture<Done> confirmLeadership() {
    return completedFuture(Done.DONE);
  }

  @Override
  public Optional<LogEntryId> lastCommitted() {
    return Optional.empty();
  }

  @Override
  public Optional<MemberElectionState> candidacy() {
    return Optional.empty();
  }

  @Override
  public boolean isReadableIn(int epoch) {
    return true;
  }

  @Override
  public int leader() {
    return 0;
  }

  @Override
  public boolean isCaughtUp() {
    whenAsked.run();
    return true;
  }

  @Override
  public Set<Integer> members() {
    return Set.of(0);
  }

  @Override
  public void reconfigure(List<Integer> wanted, boolean firstIsReady) {}

  @Override
  public boolean isAlive() {
    return true;
  }

  @Override
  public void close() {}
}
