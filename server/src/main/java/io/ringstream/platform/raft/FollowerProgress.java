package io.ringstream.platform.raft;

import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.leader.FollowerInfo;

/**
 * How far each follower of a leader has synced, with an event for it, which Ratis lacks. A reply
 * passes here before Ratis sees it, so this keeps an index of its own. Any thread may call.
 */
final class FollowerProgress {
  private final Map<Integer, Follower> followers = new ConcurrentHashMap<>();
  private final Map<Integer, Boolean> lackingData = new ConcurrentHashMap<>();
  private volatile CompletableFuture<Done> nextSync = new CompletableFuture<>();

  private record Follower(long term, FollowerInfo info, AtomicLong appended) {}

  void begin(int node, long term, FollowerInfo info) {
    followers.put(node, new Follower(term, info, new AtomicLong(-1)));
  }

  /**
   * A leader steps down if no majority answers for a second, and a slow disk takes longer for the
   * first entry of every term. So a follower that confirms the term counts as having answered.
   */
  void keepInTouch(int node, LongFunction<CompletableFuture<?>> confirmTerm) {
    Follower follower = followers.get(node);
    if (follower != null) {
      confirmTerm.apply(follower.term()).thenRun(follower.info()::updateLastRpcResponseTime);
    }
  }

  /** Comes before the same reply raises an index. */
  void noteData(int node, boolean lacksData) {
    lackingData.put(node, lacksData);
  }

  boolean lacksData(int node) {
    return lackingData.getOrDefault(node, false);
  }

  void noteReply(int node, AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
    Follower follower = followers.get(node);
    if (follower != null
        && follower.term() == request.getLeaderTerm()
        && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
        && request.getEntriesCount() > 0) {
      follower.appended().set(request.getEntriesList().getLast().getIndex());
      nextSync.complete(Done.DONE);
    }
  }

  /**
   * The last index that a follower has told this leader it has synced. Ratis raises the match index
   * only with new entries, but every heartbeat tells what the follower has committed.
   */
  long syncedBy(int node) {
    Follower follower = followers.get(node);
    return follower == null
        ? -1
        : Math.max(
            follower.appended().get(),
            Math.max(follower.info().getMatchIndex(), follower.info().getCommitIndex()));
  }

  CompletableFuture<Done> nextSync() {
    var next = new CompletableFuture<Done>();
    nextSync = next;
    return next;
  }
}
