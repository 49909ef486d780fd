package io.ringstream.platform.raft;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Changes the members of a Raft group, or transfers its leadership, one step at a time. It runs on
 * the leader.
 */
final class GroupReconfigurer {
  private static final long HAND_OVER_EVERY_MILLIS = 10_000;
  private static final long LEAVE_EVERY_MILLIS = 2_000;
  private static final long HAND_OVER_LIMIT_MILLIS = 1_000;

  private final RaftServer server;
  private final RaftGroupId group;
  private final int self;
  private final Executor blocking;
  private final LongSupplier synced;
  private final Supplier<Map<Integer, Long>> syncedByFollowers;
  private final StalledLog ownLog = new StalledLog();
  private final ClientId client = ClientId.randomId();
  private volatile boolean busy;
  private volatile long stalledAt = Long.MIN_VALUE;
  private long lastStepDownMillis = Long.MIN_VALUE / 2;
  private long calls;
  private long lastHandOverMillis = Long.MIN_VALUE / 2;

  private interface Step {
    CompletableFuture<?> start() throws IOException;
  }

  GroupReconfigurer(
      RaftServer server,
      RaftGroupId group,
      Executor blocking,
      LongSupplier synced,
      Supplier<Map<Integer, Long>> syncedByFollowers) {
    this.synced = synced;
    this.syncedByFollowers = syncedByFollowers;
    this.server = server;
    this.group = group;
    this.self = RatisTransport.node(server.getId());
    this.blocking = blocking;
  }

  static List<RaftPeer> peers(List<Integer> nodes) {
    return nodes.stream()
        .map(node -> RaftPeer.newBuilder().setId(RatisTransport.peerId(node)).build())
        .toList();
  }

  boolean isBusy() {
    return busy;
  }

  /**
   * Gives up the lead if this member's log does not sync. Only the leader may call it, also before
   * its first commit and during a change of members.
   *
   * @param canTransfer whether neither holds. Otherwise Ratis refuses to name a successor.
   * @return whether the log has stalled
   */
  synchronized boolean leaveIfStalled(boolean canTransfer, long nowMillis) {
    long lastSynced = synced.getAsLong();
    List<Integer> quicker = ownLog.look(lastSynced, syncedByFollowers.get(), nowMillis);
    if (quicker.isEmpty()) {
      return false;
    }
    stalledAt = lastSynced;
    if (canTransfer) {
      leave(quicker, nowMillis);
    } else if (nowMillis - lastStepDownMillis >= LEAVE_EVERY_MILLIS) {
      lastStepDownMillis = nowMillis;
      TransferLeadershipRequest toAnyone = transferTo(null);
      blocking.execute(() -> run(() -> server.transferLeadershipAsync(toAnyone), () -> {}));
    }
    return true;
  }

  /** Whether the log has synced nothing since this member gave up the lead for that. */
  boolean isStillStalled(RaftLog log) {
    return log.getFlushIndex() == stalledAt && stalledAt < log.getNextIndex() - 1;
  }

  /** Takes the next step towards the wanted members. Only the leader may call it. */
  synchronized void reconfigure(
      Set<Integer> members, List<Integer> wanted, boolean firstIsReady, long nowMillis) {
    if (busy) {
      return;
    }
    long sinceHandOver = nowMillis - lastHandOverMillis;
    List<Integer> staying = wanted.stream().filter(members::contains).toList();
    if (staying.isEmpty()) {
      changeTowards(members, wanted);
    } else if (!wanted.contains(self)) {
      // Ratis can deadlock when a leader removes itself, so it leaves that to its successor.
      leave(staying, nowMillis);
    } else if (!members.equals(Set.copyOf(wanted))) {
      changeTowards(members, wanted);
    } else if (firstIsReady
        && hasAnswered(wanted.getFirst())
        && sinceHandOver >= HAND_OVER_EVERY_MILLIS) {
      handOver(wanted.getFirst(), nowMillis);
    }
  }

  /** Transfers leadership to the next of those members, if there is one and an attempt is due. */
  synchronized void leave(List<Integer> successors, long nowMillis) {
    List<Integer> able = successors.stream().filter(this::hasAnswered).toList();
    if (!busy && !able.isEmpty() && nowMillis - lastHandOverMillis >= LEAVE_EVERY_MILLIS) {
      handOver(able.get((int) (calls % able.size())), nowMillis);
    }
  }

  /**
   * Whether that follower has answered in this term. A leader takes no entry while it waits for its
   * successor, and the controller may still count a lost predecessor as ready.
   */
  private boolean hasAnswered(int node) {
    return syncedByFollowers.get().getOrDefault(node, -1L) >= 0;
  }

  /**
   * The next list of members. It adds one at most and removes one at most, on which {@link
   * MembershipElections} relies.
   *
   * @param followers the members but for the leader, in the order in which they should leave
   */
  static List<Integer> nextStep(int leader, List<Integer> followers, List<Integer> wanted) {
    var next = new ArrayList<>(followers);
    next.add(leader);
    int size = next.size();
    Optional<Integer> leaver =
        followers.stream().filter(node -> !wanted.contains(node)).findFirst();
    Optional<Integer> joiner = wanted.stream().filter(node -> !next.contains(node)).findFirst();
    // Ratis refuses to replace one member of two.
    boolean removes =
        leaver.isPresent() && (joiner.isEmpty() || size >= Math.max(3, wanted.size()));
    if (removes) {
      next.removeIf(leaver.get()::equals);
    }
    if (!removes || size <= wanted.size()) {
      joiner.ifPresent(next::add);
    }
    return next;
  }

  private void changeTowards(Set<Integer> members, List<Integer> wanted) {
    long call = ++calls;
    take(
        () -> {
          List<Integer> next = nextStep(self, longestSilentFirst(members), wanted);
          return server.setConfigurationAsync(
              new SetConfigurationRequest(client, server.getId(), group, call, peers(next)));
        });
  }

  /** A step that removed a running member and kept a lost one could leave no majority. */
  private List<Integer> longestSilentFirst(Set<Integer> members) throws IOException {
    var silentMillis = new HashMap<Integer, Long>();
    for (var follower :
        server
            .getDivision(group)
            .getInfo()
            .getRoleInfoProto()
            .getLeaderInfo()
            .getFollowerInfoList()) {
      silentMillis.put(
          RatisTransport.node(RaftPeerId.valueOf(follower.getId().getId())),
          follower.getLastRpcElapsedTimeMs());
    }
    return members.stream()
        .filter(node -> node != self)
        .sorted(Comparator.comparingLong(node -> -silentMillis.getOrDefault(node, 0L)))
        .toList();
  }

  private void handOver(int successor, long nowMillis) {
    lastHandOverMillis = nowMillis;
    TransferLeadershipRequest request = transferTo(RatisTransport.peerId(successor));
    take(() -> server.transferLeadershipAsync(request));
  }

  private TransferLeadershipRequest transferTo(@Nullable RaftPeerId successor) {
    return new TransferLeadershipRequest(
        client, server.getId(), group, ++calls, successor, HAND_OVER_LIMIT_MILLIS);
  }

  /** A step that fails is retried later. */
  private void take(Step step) {
    busy = true;
    blocking.execute(() -> run(step, () -> busy = false));
  }

  private static void run(Step step, Runnable afterwards) {
    try {
      step.start().whenComplete((_, _) -> afterwards.run());
    } catch (IOException | RuntimeException _) {
      afterwards.run();
    }
  }
}
