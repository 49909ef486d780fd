package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.raft.FloorCheck;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.MemberElectionState;
import io.ringstream.platform.raft.RecoveryEpoch;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.raft.ReplicatedStateMachine;
import io.ringstream.platform.raft.SnapshotEpochGuard;
import io.ringstream.platform.raft.VoteCounter;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.simulation.EventCounts.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One member of a {@link LogGroup}: what it believes, and the machine that it runs. */
final class LogMember<R> implements ReplicatedLog<R> {
  private static final long TICK_MILLIS = 250;
  private static final long ERASE_MILLIS = 600;
  private static final long HAND_OVER_EVERY_MILLIS = 10_000;
  private static final int NEVER = Integer.MAX_VALUE;

  private final World world;
  private final LogGroup group;
  private final Host host;
  private final Life life;
  private final Path folder;
  private final LogDisk disk;
  private final RecoveryEpoch epoch;
  private final FloorCheck floorCheck;
  private final SnapshotEpochGuard snapshotCheck;
  private final Set<Integer> heard = new HashSet<>();
  private final ReplicatedStateMachine<R> machine;
  private final EventLoop loop;
  private final Map<Integer, CompletableFuture<R>> appended = new TreeMap<>();
  private final List<CompletableFuture<R>> doomed = new ArrayList<>();
  private Map<Integer, Long> syncedByFollowers = Map.of();
  private CompletableFuture<Done> nextFollowerSync = new CompletableFuture<>();
  private int applied;
  private int lastData;
  private int leader = RpcException.NOBODY;
  private int leadsFrom = NEVER;
  private int rejoinEndsAt = NEVER;
  private long patientUntilMicros;
  private long nextHandOverMillis = Long.MIN_VALUE;
  private long leadsIn;
  private boolean knowsTerm;
  private boolean applying;
  private boolean closed;

  LogMember(
      World world,
      LogGroup group,
      Host host,
      Path folder,
      LogDisk disk,
      RecoveryEpoch epoch,
      ReplicatedStateMachine<R> machine) {
    this.world = world;
    this.group = group;
    this.host = host;
    this.life = host.life();
    this.folder = folder;
    this.disk = disk;
    this.epoch = epoch;
    this.floorCheck = new FloorCheck(epoch);
    this.snapshotCheck = new SnapshotEpochGuard(epoch);
    this.knowsTerm = epoch.vouched();
    this.machine = machine;
    this.loop = life.newLoop("log", host::latenessMicros);
    machine.open(disk.snapshot);
    applied = disk.snapshotAt;
    lastData = applied;
    int nearestFloor = (int) Math.min(epoch.floor().index(), disk.held());
    snapshotCheck.opened(
        disk.idOf(disk.snapshotAt),
        nearestFloor > disk.trimmed ? disk.idOf(nearestFloor) : LogEntryId.NONE);
    if (disk.epoch < epoch.number()) {
      disk.epoch = epoch.number();
      disk.knownCommitted = 0;
    }
    group.join(this);
    // How far the log is committed is itself written late.
    disk.knownCommitted = Math.max(applied, disk.knownCommitted - world.between(0, 2));
    learnCommitted(applied);
    loop.after(world.between(1, 3 * TICK_MILLIS), this::tick);
  }

  @Override
  public CompletableFuture<R> append(byte[] entry) {
    if (entry.length > MAX_ENTRY_BYTES) {
      world.violated("an entry of " + entry.length + " bytes", null);
    }
    if (!isLeader()) {
      return failedFuture(RpcException.notLeader(leader));
    }
    var result = new CompletableFuture<R>();
    if (group.isLedBy(this)) {
      byte[] stored =
          machine instanceof ControllerStateMachine ? host.fleet().atFoundingLevel(entry) : entry;
      appended.put(group.append(stored, false), result);
    } else {
      world.happened(Event.APPEND_TO_DEPOSED_LEADER, node());
      doomed.add(result);
    }
    return result;
  }

  @Override
  public boolean isLeader() {
    return applied >= leadsFrom;
  }

  @Override
  public CompletableFuture<RpcRequest.Done> confirmLeadership() {
    if (!isLeader()) {
      return failedFuture(RpcException.notLeader(leader));
    }
    var confirmed = new CompletableFuture<RpcRequest.Done>();
    boolean leads = group.confirms(this);
    world.after(
        leads ? group.roundTripMicros() : world.between(MILLI, 2 * SECOND),
        () -> {
          if (leads) {
            confirmed.complete(RpcRequest.Done.DONE);
          } else {
            confirmed.completeExceptionally(RpcException.unknown("too few members agree"));
          }
        });
    return confirmed;
  }

  @Override
  public Optional<LogEntryId> lastCommitted() {
    return Optional.of(disk.idOf(applied)).filter(entry -> isLeader() && entry.term() == leadsIn);
  }

  @Override
  public Map<Integer, Long> syncedByFollowers() {
    if (group.isLedBy(this)) {
      syncedByFollowers = group.syncedByFollowers();
    }
    return syncedByFollowers;
  }

  @Override
  public List<Integer> incompleteFollowers() {
    return group.isLedBy(this) ? group.incompleteFollowers() : List.of();
  }

  boolean lacksSkippedData() {
    return machine.lacksSkippedData();
  }

  @Override
  public CompletableFuture<Done> nextFollowerSync() {
    nextFollowerSync = new CompletableFuture<>();
    return nextFollowerSync;
  }

  void followerSynced() {
    nextFollowerSync.complete(Done.DONE);
  }

  @Override
  public Optional<MemberElectionState> candidacy() {
    return hasLeader()
        ? Optional.empty()
        : Optional.of(
            new MemberElectionState(
                epoch.number(),
                disk.last(),
                memory() == VoteCounter.Memory.SOUND,
                floorCheck.isShort(disk.last())));
  }

  @Override
  public void learnFloor(LogEntryId acknowledged) {
    floorCheck.learn(acknowledged);
  }

  @Override
  public void commitThrough(LogEntryId acknowledged) {
    int index = (int) acknowledged.index();
    if (!closed
        && index > disk.trimmed
        && index <= disk.held()
        && disk.idOf(index).equals(acknowledged)) {
      learnCommitted(index);
    }
  }

  @Override
  public void salvage() {
    machine.salvage(disk.snapshot, disk.dataAfterSnapshot());
  }

  @Override
  public boolean isReadableIn(int wanted) {
    return epoch.number() >= wanted && snapshotCheck.isSettled(disk.idOf(applied));
  }

  @Override
  public int leader() {
    return leader;
  }

  @Override
  public boolean isCaughtUp() {
    return !isRejoining() && leader != RpcException.NOBODY;
  }

  @Override
  public Set<Integer> members() {
    return group.isStagedBy(this) ? Set.of() : group.membersKnownTo(disk);
  }

  @Override
  public void reconfigure(List<Integer> wanted, boolean firstIsReady) {
    if (!isLeader() || !group.isLedBy(this) || members().isEmpty()) {
      return;
    }
    if (!members().equals(Set.copyOf(wanted))) {
      group.changeMembers(wanted);
    } else if (firstIsReady
        && wanted.getFirst() != node()
        && loop.nowMillis() >= nextHandOverMillis) {
      nextHandOverMillis = loop.nowMillis() + HAND_OVER_EVERY_MILLIS;
      group.handOver(wanted.getFirst());
    }
  }

  @Override
  public void handOver(List<Integer> successors) {
    List<Integer> members = successors.stream().filter(members()::contains).toList();
    if (isLeader()
        && group.isLedBy(this)
        && !members.isEmpty()
        && group.handOver(world.oneOf(members))) {
      world.happened(Event.SLOW_LEADER_REPLACED, node());
    }
  }

  @Override
  public CompletableFuture<RpcRequest.Done> erase() {
    var erased = new CompletableFuture<RpcRequest.Done>();
    int through = lastData;
    loop.after(
        isLeader() ? ERASE_MILLIS / 2 : 2 * ERASE_MILLIS, () -> askUntilErased(through, erased));
    return erased;
  }

  @Override
  public boolean isAlive() {
    return !closed;
  }

  @Override
  public void close() {
    closed = true;
    stepDown();
  }

  int node() {
    return host.id();
  }

  LogDisk disk() {
    return disk;
  }

  long latenessMicros() {
    return host.latenessMicros() + host.commitDelayMicros();
  }

  boolean isAwake() {
    return !closed && life.isAwake();
  }

  boolean isRejoining() {
    return applied < rejoinEndsAt;
  }

  VoteCounter.Memory memory() {
    return epoch.memoryOf(!isRejoining() || epoch.vouched(), disk.last());
  }

  boolean mayVoteFor(LogEntryId lastOfCandidate) {
    return floorCheck.mayVoteFor(lastOfCandidate);
  }

  boolean knowsTerm() {
    return knowsTerm;
  }

  /** If its snapshot is not in the leader's log, it stops, and will start again from nothing. */
  boolean mayFollow(long term, LogDisk leaders) {
    if (!knowsTerm || !floorCheck.mayFollow(term)) {
      return false;
    }
    try {
      snapshotCheck.requireHeldBy(
          entry ->
              leaders.holds(entry)
                  || SnapshotEpochGuard.precedes(entry, leaders.oldest(), disk::logged),
          term,
          disk.idOf(applied));
      return true;
    } catch (IOException diverged) {
      world.happened(Event.COPY_DISCARDED, "at node " + node());
      close();
      salvage();
      DurableFiles.deleteTree(folder);
      return false;
    }
  }

  /** Whether it would turn a candidate down. */
  boolean hasLeader() {
    return leader != RpcException.NOBODY;
  }

  boolean needsMark() {
    return rejoinEndsAt == NEVER;
  }

  void endRejoinAt(int index) {
    rejoinEndsAt = index;
  }

  /** Those entries were never committed, and others will take their places. */
  void forgetAfter(int index) {
    rejoinEndsAt = rejoinEndsAt > index ? NEVER : rejoinEndsAt;
    for (int entry : List.copyOf(appended.keySet())) {
      if (entry > index) {
        doomed.add(appended.remove(entry));
      }
    }
  }

  void lead(long term, int firstEntry) {
    leadsIn = term;
    knowsTerm = true;
    leader = node();
    leadsFrom = firstEntry;
    rejoinEndsAt = Math.min(rejoinEndsAt, firstEntry);
    bePatient();
  }

  /** As in Ratis, a follower's timeout does not run out while it waits for its own disk. */
  void beginAppend(int sender, long micros) {
    if (sender == leader && host.syncMicros() > 0) {
      patientUntilMicros = Math.max(patientUntilMicros, world.nowMicros() + micros + 1);
    }
  }

  void follow(int newLeader, int committed) {
    if (leader == node()) {
      stepDown();
    }
    leader = newLeader;
    bePatient();
    learnCommitted(committed);
  }

  void stepDown() {
    group.resign(this);
    leader = RpcException.NOBODY;
    leadsFrom = NEVER;
    doomed.addAll(appended.values());
    appended.clear();
    for (CompletableFuture<R> result : doomed) {
      loop.execute(
          () -> result.completeExceptionally(RpcException.unknown("the entry was not confirmed")));
    }
    doomed.clear();
  }

  void install(LogDisk leaders) {
    if (applied < disk.held()) {
      salvage();
    }
    machine.beginJump();
    disk.snapshot = leaders.snapshot;
    disk.snapshotAt = leaders.snapshotAt;
    disk.trimmed = leaders.snapshotAt;
    disk.copyFrom(leaders.entries, leaders.snapshotAt);
    learnCommitted(leaders.snapshotAt);
  }

  void learnCommitted(int committed) {
    disk.knownCommitted = Math.max(disk.knownCommitted, committed);
    if (!applying && applied < disk.knownCommitted) {
      applying = true;
      loop.execute(this::applyNext);
    }
  }

  private void applyNext() {
    if (closed) {
      return;
    }
    applying = false;
    if (applied < disk.snapshotAt) {
      machine.jumpTo(disk.snapshot);
      applied = disk.snapshotAt;
      lastData = applied;
    } else {
      apply(disk.entry(applied + 1));
    }
    learnCommitted(applied);
  }

  private void apply(LogGroup.Entry entry) {
    machine.noteTerm(entry.term());
    R result = entry.data() == null ? null : machine.apply(entry.data());
    applied++;
    lastData = entry.data() == null ? lastData : applied;
    if ((entry.erase()
            || applied - disk.snapshotAt >= host.snapshotEvery()
            || machine.wantsSnapshot())
        && machine.canSnapshot()) {
      disk.trimmed = entry.erase() ? applied : disk.snapshotAt;
      disk.snapshot = machine.snapshot();
      disk.snapshotAt = applied;
    }
    CompletableFuture<R> waiting = appended.remove(applied);
    if (waiting != null && host.commitDelayMicros() > 0) {
      loop.after(host.commitDelayMicros() / MILLI, () -> waiting.complete(result));
    } else if (waiting != null) {
      waiting.complete(result);
    }
  }

  private void tick() {
    if (closed) {
      return;
    }
    knowsTerm = knowsTerm || group.tellsTermTo(this, heard);
    if (group.isLedBy(this) && group.beat()) {
      bePatient();
    } else if (world.nowMicros() >= patientUntilMicros) {
      stepDown();
      group.stand(this);
    }
    loop.after(TICK_MILLIS, this::tick);
  }

  /** A leader that is cut off may hold on for far longer than the others wait for it. */
  private void bePatient() {
    patientUntilMicros =
        world.nowMicros() + world.between(500 * MILLI, leader == node() ? 12 * SECOND : SECOND);
  }

  private void askUntilErased(int through, CompletableFuture<RpcRequest.Done> erased) {
    if (closed) {
      erased.completeExceptionally(RpcException.declined("the log is closed"));
    } else if (disk.trimmed >= through) {
      erased.complete(RpcRequest.Done.DONE);
    } else {
      group.askToErase(this);
      loop.after(ERASE_MILLIS, () -> askUntilErased(through, erased));
    }
  }
}
