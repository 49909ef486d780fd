package io.ringstream.platform.raft;

import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A leader's log, in which each append and confirmation waits until a test completes it. */
public final class ManualLog<R> implements ReplicatedLog<R> {
  private record Append<R>(byte[] entry, CompletableFuture<R> result) {}

  private final ReplicatedStateMachine<R> machine;
  private final Deque<Append<R>> appends = new ArrayDeque<>();
  private final Deque<CompletableFuture<Done>> confirmations = new ArrayDeque<>();
  private final Map<Integer, Long> synced = new HashMap<>();
  private CompletableFuture<Done> nextSync = new CompletableFuture<>();
  private List<Integer> incomplete = List.of();
  private long committed;
  private Runnable salvage = () -> {};

  public ManualLog(ReplicatedStateMachine<R> machine) {
    this.machine = machine;
  }

  public void whenSalvaged(Runnable action) {
    salvage = action;
  }

  @Override
  public void salvage() {
    salvage.run();
  }

  public int waitingAppends() {
    return appends.size();
  }

  public int waitingConfirmations() {
    return confirmations.size();
  }

  /** Commits and applies the oldest waiting entry. There must be one. */
  public void commit() {
    Append<R> append = appends.remove();
    committed++;
    append.result().complete(machine.apply(append.entry()));
  }

  /** That follower, which need not have been named before, has synced all that is committed. */
  public void catchUp(int follower) {
    synced.put(follower, committed);
    nextSync.complete(Done.DONE);
  }

  @Override
  public CompletableFuture<Done> nextFollowerSync() {
    nextSync = new CompletableFuture<>();
    return nextSync;
  }

  @Override
  public Map<Integer, Long> syncedByFollowers() {
    return Map.copyOf(synced);
  }

  public void setIncomplete(List<Integer> followers) {
    incomplete = followers;
  }

  @Override
  public List<Integer> incompleteFollowers() {
    return incomplete;
  }

  public void failAppend() {
    appends.remove().result().completeExceptionally(RpcException.notLeader(1));
  }

  /** A majority answers the oldest waiting confirmation. There must be one. */
  public void confirm() {
    confirmations.remove().complete(Done.DONE);
  }

  public void failConfirmation() {
    confirmations.remove().completeExceptionally(RpcException.notLeader(1));
  }

  @Override
  public CompletableFuture<R> append(byte[] entry) {
    appends.add(new Append<>(entry, new CompletableFuture<>()));
    return appends.getLast().result();
  }

  @Override
  public CompletableFuture<Done> confirmLeadership() {
    confirmations.add(new CompletableFuture<>());
    return confirmations.getLast();
  }

  @Override
  public Optional<LogEntryId> lastCommitted() {
    return Optional.of(new LogEntryId(1, committed));
  }

  @Override
  public boolean isLeader() {
    return true;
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
    return true;
  }

  @Override
  public Set<Integer> members() {
    return Set.of(0);
  }

  @Override
  public void reconfigure(List<Integer> wanted, boolean firstIsReady) {}

  @Override
  public CompletableFuture<Done> erase() {
    return new CompletableFuture<>();
  }

  @Override
  public boolean isAlive() {
    return true;
  }

  @Override
  public void close() {}
}
