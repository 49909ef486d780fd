package io.ringstream.platform.raft;

import io.ringstream.platform.rpc.RpcRequest;

/** What the members of a group send each other. Ratis's own messages travel as their bytes. */
final class RaftMessages {
  private RaftMessages() {}

  enum Verb {
    APPEND,
    INSTALL_SNAPSHOT,
    STAND_FOR_ELECTION
  }

  record RaftCall(int group, Verb verb, byte[] proto) implements RpcRequest<RaftReply> {}

  record RaftReply(byte[] proto) {}

  record AskVote(int group, byte[] proto) implements RpcRequest<Vote> {}

  record Vote(byte[] proto, VoteCounter.Memory memory) {}

  record GetTermAndConfig(int group) implements RpcRequest<RejoinGuard.TermAndConfig> {}

  /**
   * Sent by a leader to confirm its leadership. It fails if the member may know of a later term.
   */
  record ConfirmTerm(int group, long term) implements RpcRequest<RpcRequest.Done> {}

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
