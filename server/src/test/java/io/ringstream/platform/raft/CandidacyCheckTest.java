package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class CandidacyCheckTest {
  private boolean isStalled;
  private final CandidacyCheck check = new CandidacyCheck(() -> isStalled);

  @Test
  void aMemberThatWasToldToStandAsksInOneTermOnlyWithoutAPreVote() {
    assertThatNoException().isThrownBy(() -> check.require(request(8, false)));
    assertThatIOException().isThrownBy(() -> check.require(request(9, false)));

    assertThatNoException().isThrownBy(() -> check.require(request(9, true)));
    assertThatNoException().isThrownBy(() -> check.require(request(10, false)));
  }

  @Test
  void aMemberWhoseLogStillHangsDoesNotStand() {
    isStalled = true;

    assertThatIOException().isThrownBy(() -> check.require(request(7, true)));
  }

  private static RequestVoteRequestProto request(long term, boolean isPreVote) {
    return RequestVoteRequestProto.newBuilder()
        .setCandidateTerm(term)
        .setPreVote(isPreVote)
        .setCandidateLastEntry(TermIndex.valueOf(7, 100).toProto())
        .build();
  }
}
