package io.ringstream.platform.raft;

import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.RaftMessages.AskOpening;
import io.ringstream.platform.raft.ReplicatedLog.SilentLeader;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a follower find out that its leader is lost, and stand at once. Ratis would wait for up to
 * two random timeouts, even for a process that is known to have ended.
 *
 * <p>A leader whose call is late, or whose connection breaks, is asked directly. Its network thread
 * answers, so a leader that is only busy is left to Ratis's timers. It is lost if it declines, or
 * says nothing. Only the loop calls this, unless a method says otherwise.
 */
final class LeaderWatch {
  private static final long TICK_MILLIS = 100;

  /** A leader with nothing to send calls every 300 ms. */
  private static final long LATE_MILLIS = 400;

  /** It is counted in ticks, so that this node's own pause is not held against the leader. */
  private static final int REPLY_TICKS = 4;

  private static final long ASK_MILLIS = 2_000;

  /** Ratis's timers have run out by then. */
  private static final int MAX_ATTEMPTS = 12;

  /** A new leader has read its predecessor's silence by then. */
  private static final int KEEP_AS_LEADER_TICKS = 20;

  /** This node's member of the group. */
  interface Member {
    boolean isAlive();

    /** The leader that it knows of, or {@link RpcException#NOBODY}. */
    int leader();

    /** Stands in place of that leader, if a majority would vote for it. */
    CompletableFuture<RpcRequest.Done> standAgainst(int lost);
  }

  private final int group;
  private final LoopRpc endpoint;
  private final Member member;
  private volatile int watched = RpcException.NOBODY;
  private volatile long heardMillis;
  private volatile Doubt doubt = Doubt.NONE;
  private boolean isAsking;
  private boolean isStanding;
  private int unansweredTicks;
  private int attempts;
  private int leadingTicks;

  private enum Doubt {
    NONE,
    ASKED,
    LOST
  }

  LeaderWatch(int group, LoopRpc endpoint, Member member) {
    this.group = group;
    this.endpoint = endpoint;
    this.member = member;
  }

  /** Any thread may call. */
  void start() {
    endpoint.loop().execute(this::tick);
  }

  /** Notes a call from the leader. Any thread may call. */
  void heard() {
    heardMillis = endpoint.loop().nowMillis();
    doubt = Doubt.NONE;
  }

  /** Any thread may call. */
  boolean hasLostLeader() {
    return doubt == Doubt.LOST;
  }

  /** Any thread may call. */
  Optional<SilentLeader> silentLeader() {
    return doubt == Doubt.NONE
        ? Optional.empty()
        : Optional.of(new SilentLeader(watched, endpoint.loop().nowMillis() - heardMillis));
  }

  /** A node that was out of reach before breaks a connection at each try, which is no news. */
  void connectionBroke(int node) {
    if (node == watched && doubt == Doubt.NONE && member.isAlive()) {
      ask();
    }
  }

  private void tick() {
    if (!member.isAlive()) {
      return;
    }
    endpoint.loop().after(TICK_MILLIS, this::tick);
    int leader = member.leader();
    leadingTicks = leader == endpoint.self() ? leadingTicks + 1 : 0;
    if (leadingTicks > KEEP_AS_LEADER_TICKS) {
      watch(RpcException.NOBODY);
    } else if (leadingTicks == 0 && leader != RpcException.NOBODY && leader != watched) {
      watch(leader);
    }
    if (watched == RpcException.NOBODY) {
      return;
    }
    if (doubt == Doubt.LOST || (doubt == Doubt.ASKED && ++unansweredTicks >= REPLY_TICKS)) {
      lose();
    }
    if (endpoint.loop().nowMillis() - heardMillis >= LATE_MILLIS) {
      ask();
    }
  }

  private void watch(int leader) {
    watched = leader;
    heard();
  }

  private void ask() {
    if (doubt == Doubt.NONE) {
      doubt = Doubt.ASKED;
      unansweredTicks = 0;
      attempts = 0;
    }
    if (!isAsking) {
      isAsking = true;
      int asked = watched;
      endpoint
          .loop()
          .when(
              endpoint.peers().call(asked, new AskOpening(group), ASK_MILLIS),
              _ -> {
                isAsking = false;
                if (asked == watched) {
                  heard();
                }
              },
              failure -> {
                isAsking = false;
                if (asked == watched && doubt == Doubt.ASKED && isDeclined(failure)) {
                  lose();
                }
              });
    }
  }

  private void lose() {
    doubt = Doubt.LOST;
    if (!isStanding && attempts++ < MAX_ATTEMPTS) {
      isStanding = true;
      endpoint
          .loop()
          .when(member.standAgainst(watched), _ -> isStanding = false, _ -> isStanding = false);
    }
  }

  private static boolean isDeclined(Throwable failure) {
    return failure instanceof RpcException peer && peer.kind() == RpcException.Kind.DECLINED;
  }
}
