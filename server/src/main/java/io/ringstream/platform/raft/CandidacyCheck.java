package io.ringstream.platform.raft;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Holds back the requests of a candidate that would only depose others. If none of its requests
 * leaves, Ratis makes it a follower again. Any thread may call.
 */
final class CandidacyCheck {
  private final BooleanSupplier isLogStalled;
  private final AtomicLong polledTerm = new AtomicLong(-1);

  CandidacyCheck(BooleanSupplier isLogStalled) {
    this.isLogStalled = isLogStalled;
  }

  /**
   * A member that was told to stand skips the pre-vote, and Ratis skips it in every retry too. The
   * order was for the term after that of its last entry.
   */
  void require(RequestVoteRequestProto request) throws IOException {
    if (isLogStalled.getAsBoolean()) {
      throw new IOException("this member has stepped down for its log, which still does not sync");
    }
    long term = RatisTransport.electionTerm(request);
    if (request.getPreVote()) {
      polledTerm.accumulateAndGet(term, Math::max);
    } else if (term > polledTerm.get() && term > request.getCandidateLastEntry().getTerm() + 1) {
      throw new IOException("a further term needs a pre-vote");
    }
  }
}
