package io.ringstream.platform.raft;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;

/**
 * Keeps a leader's search for the last entry that it shares with a follower moving backwards.
 *
 * <p>Ratis believes that a follower keeps what it once acknowledged, and returns to that index
 * after every other refusal. With an older disk that ends in a conflicting entry, it would
 * alternate between two indexes for ever. So each refusal names the lowest index that the search
 * has reached.
 */
final class NextIndexSearch {
  private final Map<Integer, Lowest> lowest = new ConcurrentHashMap<>();

  private record Lowest(long term, long index) {}

  AppendEntriesReplyProto corrected(
      int follower, AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
    if (request.getEntriesCount() == 0) {
      return reply;
    }
    // A follower that names a later index has those entries in its snapshot.
    if (reply.getResult() != AppendEntriesReplyProto.AppendResult.INCONSISTENCY
        || reply.getNextIndex() > request.getEntries(0).getIndex()) {
      lowest.remove(follower);
      return reply;
    }
    Lowest reached =
        lowest.merge(
            follower,
            new Lowest(request.getLeaderTerm(), reply.getNextIndex()),
            (old, named) ->
                old.term() == named.term() && old.index() < named.index() ? old : named);
    return reply.toBuilder().setNextIndex(reached.index()).build();
  }
}
