package io.ringstream.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.consensus.Probation.Standing;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ProbationTest {
  private static final long NONCE = 42;
  private static final Set<Integer> THREE = Set.of(0, 1, 2);

  private final Probation probation = new Probation(0, NONCE);

  @Test
  void oneOtherMemberIsNotEnoughToLearnTheTermForItMayBeTheDeposedLeader() {
    probation.heard(1, standing(4, THREE));
    assertThat(probation.review(standing(0, THREE))).containsExactly(2);
    assertThat(probation.knowsTerm()).isFalse();
    assertThat(probation.mayFollow(4)).isFalse();
  }

  @Test
  void itFollowsNoLeaderOlderThanTheNewestTermThatItHeardOf() {
    probation.heard(1, standing(4, THREE));
    probation.heard(2, standing(5, THREE));
    assertThat(probation.review(standing(0, THREE))).isEmpty();
    assertThat(probation.mayFollow(4)).isFalse();
    assertThat(probation.mayFollow(5)).isTrue();
  }

  @Test
  void itVotesFreelyOnlyAfterItsOwnEntryAndOnlyInTermsWhereItCannotHaveVoted() {
    probation.heard(1, standing(5, THREE));
    probation.heard(2, standing(5, THREE));
    probation.review(standing(0, THREE));
    probation.applied(NONCE + 1);
    assertThat(probation.votesFreely(6)).isFalse();
    probation.applied(NONCE);
    assertThat(probation.votesFreely(5)).isFalse();
    assertThat(probation.votesFreely(6)).isTrue();
  }

  @Test
  void itAsksTheMembersOfTheNewestChangeThatAnyoneKnowsOldAndNewAlike() {
    var changing = new Standing(5, 10, List.of(Set.of(0, 3, 4), THREE));
    probation.heard(1, changing);
    probation.heard(2, standing(5, THREE));
    assertThat(probation.review(standing(0, THREE))).containsExactly(3, 4);
    probation.heard(3, changing);
    probation.heard(4, standing(7, THREE));
    assertThat(probation.review(standing(0, THREE))).isEmpty();
    assertThat(probation.mayFollow(6)).isFalse();
  }

  @Test
  void aNewcomerNeedsOnlyAMajorityOfTheGroupThatItJoins() {
    Set<Integer> others = Set.of(1, 2, 3);
    probation.heard(1, standing(5, others));
    assertThat(probation.review(standing(0, others))).containsExactly(2, 3);
    probation.heard(2, standing(5, others));
    assertThat(probation.review(standing(0, others))).isEmpty();
  }

  @Test
  void aMemberThatIsAloneAsksNobody() {
    assertThat(probation.review(standing(3, Set.of(0)))).isEmpty();
    assertThat(probation.knowsTerm()).isTrue();
  }

  private static Standing standing(long term, Set<Integer> members) {
    return new Standing(term, 0, List.of(members));
  }
}
