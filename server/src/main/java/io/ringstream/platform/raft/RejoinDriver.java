package io.ringstream.platform.raft;

import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.RaftMessages.AppendNonce;
import io.ringstream.platform.raft.RaftMessages.Rejoin;
import io.ringstream.platform.raft.RaftMessages.Welcome;
import io.ringstream.platform.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes the calls of a member's rejoin phase, until {@link RejoinGuard} says that it is over. */
record RejoinDriver(
    int group,
    RatisLog<?> log,
    List<Integer> hint,
    RejoinGuard guard,
    OpeningFence fence,
    LoopRpc endpoint) {
  private static final long RETRY_MILLIS = 100;
  private static final long CALL_MILLIS = 2_000;

  /** After a power cut no group has a leader, and such calls would slow every node's start. */
  private static final int TRIES_PER_SEARCH = 5;

  void proceed() {
    proceed(0);
  }

  /** {@code tries} counts those since the newest term has been known. */
  private void proceed(int tries) {
    if (guard.isOver() || !log.isAlive()) {
      return;
    }
    var asked = new ArrayList<CompletableFuture<?>>();
    boolean knowsTerm = guard.knowsTerm();
    if (!knowsTerm) {
      for (int member : guard.toAsk(log.standing())) {
        asked.add(
            endpoint
                .call(member, new Rejoin(group, fence.own()), CALL_MILLIS)
                .thenAccept(welcome -> heard(member, welcome)));
      }
    } else {
      // A leader that believes this member to be up to date sends nothing new, so this member may
      // not know the leader.
      int leader = log.leader();
      List<Integer> searched = tries % TRIES_PER_SEARCH == 0 ? hint : List.of();
      for (int member : leader == RpcException.NOBODY ? searched : List.of(leader)) {
        asked.add(endpoint.call(member, new AppendNonce(group, guard.nonce()), CALL_MILLIS));
      }
    }
    CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .whenComplete(
            (_, _) ->
                endpoint.loop().after(RETRY_MILLIS, () -> proceed(knowsTerm ? tries + 1 : 0)));
  }

  private void heard(int member, Welcome welcome) {
    fence.learn(welcome.openings());
    guard.heard(member, welcome.standing());
  }
}
