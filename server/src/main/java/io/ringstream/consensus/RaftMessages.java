package io.ringstream.consensus;

import io.ringstream.net.Request;

/** What the members of a group send each other. Ratis's own messages travel as their bytes. */
final class RaftMessages {
  private RaftMessages() {}

  enum Verb {
    APPEND,
    INSTALL_SNAPSHOT,
    STAND_FOR_ELECTION
  }

  record RaftCall(int group, Verb verb, byte[] proto) implements Request<RaftReply> {}

  record RaftReply(byte[] proto) {}

  record AskVote(int group, byte[] proto) implements Request<Vote> {}

  /** {@code free} is false if the voter is on probation. */
  record Vote(byte[] proto, boolean free) {}

  record AskStanding(int group) implements Request<Probation.Standing> {}

  /** From a leader. It fails if the member may know of a later term. */
  record ConfirmTerm(int group, long term) implements Request<Request.Done> {}

  /** To the leader of that term. It fails if the member is not, or is no longer. */
  record AskHolds(int group, long term, EntryId entry) implements Request<Holds> {}

  record Holds(boolean surely) {}

  record AppendNonce(int group, long nonce) implements Request<Request.Done> {}

  record AppendErasure(int group) implements Request<Request.Done> {}
}
