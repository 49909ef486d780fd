package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.raft.RejoinGuard.TermAndConfig;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RejoinGuardTest {
  private static final long NONCE = 42;
  private static final Set<Integer> THREE = Set.of(0, 1, 2);

  private final RejoinGuard rejoinGuard = new RejoinGuard(0, NONCE, null);

  @Test
  void oneOtherMemberIsNotEnoughToLearnTheTermForItMayBeTheDeposedLeader() {
    rejoinGuard.heard(1, standing(4, THREE));
    assertThat(rejoinGuard.review(standing(0, THREE))).containsExactly(2);
    assertThat(rejoinGuard.knowsTerm()).isFalse();
    assertThat(rejoinGuard.mayFollow(4)).isFalse();
  }

  @Test
  void itFollowsNoLeaderOlderThanTheNewestTermThatItHeardOf() {
    rejoinGuard.heard(1, standing(4, THREE));
    rejoinGuard.heard(2, standing(5, THREE));
    assertThat(rejoinGuard.review(standing(0, THREE))).isEmpty();
    assertThat(rejoinGuard.mayFollow(4)).isFalse();
    assertThat(rejoinGuard.mayFollow(5)).isTrue();
  }

  @Test
  void itVotesFreelyOnlyAfterItsOwnEntryAndOnlyInTermsWhereItCannotHaveVoted() {
    rejoinGuard.heard(1, standing(5, THREE));
    rejoinGuard.heard(2, standing(5, THREE));
    rejoinGuard.review(standing(0, THREE));
    rejoinGuard.applied(NONCE + 1);
    assertThat(rejoinGuard.votesFreely(6)).isFalse();
    rejoinGuard.applied(NONCE);
    assertThat(rejoinGuard.votesFreely(5)).isFalse();
    assertThat(rejoinGuard.votesFreely(6)).isTrue();
  }

  @Test
  void itAsksTheMembersOfTheNewestChangeThatAnyoneKnowsOldAndNewAlike() {
    var changing = new TermAndConfig(5, 10, List.of(Set.of(0, 3, 4), THREE), false);
    rejoinGuard.heard(1, changing);
    rejoinGuard.heard(2, standing(5, THREE));
    assertThat(rejoinGuard.review(standing(0, THREE))).containsExactly(3, 4);
    rejoinGuard.heard(3, changing);
    rejoinGuard.heard(4, standing(7, THREE));
    assertThat(rejoinGuard.review(standing(0, THREE))).isEmpty();
    assertThat(rejoinGuard.mayFollow(6)).isFalse();
  }

  @Test
  void aListThatCameEarlyWithASnapshotLosesOnlyWhereTheSnapshotsOwnListWould() {
    var between = new TermAndConfig(5, 15, List.of(Set.of(0, 1, 3), THREE), false);
    var early = new TermAndConfig(5, 10, List.of(Set.of(0, 1, 3)), false);
    var ofTheSnapshot = new TermAndConfig(5, 4, List.of(THREE), false);
    rejoinGuard.heard(1, between);

    assertThat(rejoinGuard.review(ofTheSnapshot)).containsExactly(2, 3);
    assertThat(rejoinGuard.review(early)).containsExactly(2, 3);
    assertThat(rejoinGuard.knowsTerm()).isFalse();
  }

  @Test
  void aNewcomerNeedsOnlyAMajorityOfTheGroupThatItJoins() {
    Set<Integer> others = Set.of(1, 2, 3);
    rejoinGuard.heard(1, standing(5, others));
    assertThat(rejoinGuard.review(standing(0, others))).containsExactly(2, 3);
    rejoinGuard.heard(2, standing(5, others));
    assertThat(rejoinGuard.review(standing(0, others))).isEmpty();
  }

  @Test
  void aMemberThatIsAloneAsksNobody() {
    assertThat(rejoinGuard.review(standing(3, Set.of(0)))).isEmpty();
    assertThat(rejoinGuard.knowsTerm()).isTrue();
  }

  /** Members 0, 1 and 2 may have elected a leader that 3 and 4 have never heard of. */
  @Test
  void aCopyDoesNotLearnTheTermFromAnotherCopy() {
    Set<Integer> five = Set.of(0, 1, 2, 3, 4);
    rejoinGuard.heard(1, forgetful(4, five));
    rejoinGuard.heard(3, standing(4, five));
    rejoinGuard.heard(4, standing(4, five));
    assertThat(rejoinGuard.review(forgetful(4, five))).containsExactly(1, 2);

    rejoinGuard.heard(2, forgetful(5, five));
    assertThat(rejoinGuard.review(forgetful(4, five))).containsExactly(1, 2);

    rejoinGuard.heard(2, standing(5, five));
    assertThat(rejoinGuard.review(forgetful(4, five))).isEmpty();
    assertThat(rejoinGuard.mayFollow(4)).isFalse();
  }

  /** Members 0 and 1 had deposed member 2, whose machine was suspended and has yet to notice. */
  @Test
  void twoCopiesOfThreeDoNotLearnTheTermFromTheThird() {
    rejoinGuard.heard(1, forgetful(4, THREE));
    rejoinGuard.heard(2, standing(4, THREE));
    rejoinGuard.review(forgetful(4, THREE));

    assertThat(rejoinGuard.mayFollow(4)).isFalse();
  }

  @Test
  void twoCopiesOfThreeFollowTheWinnerOfAnElectionInWhichTheyVoted() {
    rejoinGuard.heard(1, forgetful(3, THREE));
    rejoinGuard.heard(2, standing(5, THREE));
    rejoinGuard.voted(4);
    assertThat(rejoinGuard.review(forgetful(4, THREE))).containsExactly(1);

    rejoinGuard.voted(6);
    assertThat(rejoinGuard.review(forgetful(6, THREE))).isEmpty();
    assertThat(rejoinGuard.mayFollow(5)).isFalse();
    assertThat(rejoinGuard.mayFollow(6)).isTrue();
  }

  @Test
  void aGroupOfNothingButCopiesHasNoDeposedLeaderToFear() {
    rejoinGuard.heard(1, forgetful(4, THREE));
    rejoinGuard.heard(2, forgetful(4, THREE));

    assertThat(rejoinGuard.review(forgetful(4, THREE))).isEmpty();
  }

  private static TermAndConfig forgetful(long term, Set<Integer> members) {
    return new TermAndConfig(term, 0, List.of(members), true);
  }

  private static TermAndConfig standing(long term, Set<Integer> members) {
    return new TermAndConfig(term, 0, List.of(members), false);
  }
}
