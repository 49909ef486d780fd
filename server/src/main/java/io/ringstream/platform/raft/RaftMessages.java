package io.ringstream.platform.raft;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;

/** What the members of a group send each other. Ratis's own messages travel as their bytes. */
final class RaftMessages {
  private RaftMessages() {}

  enum Verb {
    APPEND,
    INSTALL_SNAPSHOT,
    STAND_FOR_ELECTION
  }

  /** One opening of a node's log. See {@link OpeningFence}. */
  record Opening(int node, long nonce) {}

  record Openings(List<Opening> current, List<Opening> replaced) {}

  /** A reply that counts towards a quorum. */
  interface FromOpening {
    Opening from();
  }

  record RaftCall(int group, Opening from, Verb verb, byte[] proto)
      implements RpcRequest<RaftReply> {}

  /** For {@code lacksData}, see {@link ReplicatedStateMachine#lacksSkippedData}. */
  record RaftReply(Opening from, byte[] proto, @Since(FeatureLevels.FOURTH) boolean lacksData)
      implements FromOpening {}

  record AskVote(int group, Opening from, byte[] proto) implements RpcRequest<Vote> {}

  record Vote(Opening from, byte[] proto, VoteCounter.Memory memory) implements FromOpening {}

  /** Asks for the term, and replaces the node's earlier openings. */
  record Rejoin(int group, Opening from) implements RpcRequest<Welcome> {}

  record Welcome(RejoinGuard.TermAndConfig standing, Openings openings) {}

  record AskOpening(int group) implements RpcRequest<Opening> {}

  /** Tells an opening that it has been replaced. */
  record Reopen(int group, Opening replaced) implements RpcRequest<RpcRequest.Done> {}

  record GetTermAndConfig(int group) implements RpcRequest<RejoinGuard.TermAndConfig> {}

  /**
   * Sent by a leader to confirm its leadership. It fails if the member may know of a later term.
   */
  record ConfirmTerm(int group, Opening from, long term) implements RpcRequest<TermConfirmed> {}

  record TermConfirmed(Opening from) implements FromOpening {}

  /**
   * Asks the leader of that term whether it has an entry. It fails if the member is not, or is no
   * longer, that leader.
   */
  record AskHolds(int group, long term, LogEntryId entry) implements RpcRequest<Holds> {}

  /** {@code oldest} is the first entry that the leader can still compare. */
  record Holds(boolean surely, LogEntryId oldest) {}

  /** It fails unless the member leads, and a majority confirms that now. */
  record ConfirmLeadership(int group) implements RpcRequest<RpcRequest.Done> {}

  record AppendNonce(int group, long nonce) implements RpcRequest<RpcRequest.Done> {}

  record AppendErasure(int group) implements RpcRequest<RpcRequest.Done> {}
}
