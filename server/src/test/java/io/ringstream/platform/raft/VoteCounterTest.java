package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.ringstream.platform.raft.VoteCounter.Memory;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class VoteCounterTest {
  @ParameterizedTest(name = "{1} of {0}")
  @CsvSource({"1,1", "2,2", "3,3", "4,3", "5,4"})
  void afterAPowerCutAnElectionTakesSoManyMembers(int size, int needed) {
    assertThat(VoteCounter.elects(first(size), votes(first(needed), Memory.UNPROVEN))).isTrue();
    assertThat(VoteCounter.elects(first(size), votes(first(needed - 1), Memory.UNPROVEN)))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void whicheverOneVoterHasForgottenAnotherRemembersEveryCommit(int size) {
    Set<Set<Integer>> subsets = Sets.powerSet(first(size));
    for (Set<Integer> voters : subsets) {
      for (int forgetful : voters) {
        for (Memory memory : Set.of(Memory.UNPROVEN, Memory.EMPTY)) {
          Map<Integer, Memory> votes = votes(voters, Memory.SOUND);
          votes.put(forgetful, memory);
          if (VoteCounter.elects(first(size), votes)) {
            assertThat(subsets)
                .filteredOn(committers -> 2 * committers.size() > size)
                .allMatch(
                    it -> it.stream().anyMatch(node -> voters.contains(node) && node != forgetful));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void twoEmptyDisksAreTwoThatHaveForgotten(int size) {
    Map<Integer, Memory> votes = votes(first(size - 1), Memory.UNPROVEN);
    votes.putAll(votes(first(2), Memory.EMPTY));

    assertThat(VoteCounter.elects(first(size), votes)).isFalse();
  }

  /** The lost machine has come back with a new disk, and one of the others may be an old copy. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void anEmptyDiskIsNotTheVoteToSpareForAnOldOne(int size) {
    Map<Integer, Memory> votes = votes(first(size - 1), Memory.UNPROVEN);
    votes.put(0, Memory.EMPTY);
    assertThat(VoteCounter.elects(first(size), votes)).isFalse();

    votes.put(size - 1, Memory.UNPROVEN);
    assertThat(VoteCounter.elects(first(size), votes)).isTrue();
  }

  @ParameterizedTest(name = "{1} of {0}")
  @CsvSource({"2,2", "3,2", "4,3", "5,3"})
  void evenAUnanimousVoteFailsIfAMajorityIsEmpty(int size, int majority) {
    Map<Integer, Memory> votes = votes(first(size), Memory.UNPROVEN);
    votes.putAll(votes(first(majority - 1), Memory.EMPTY));
    assertThat(VoteCounter.elects(first(size), votes)).isTrue();

    votes.put(majority - 1, Memory.EMPTY);
    assertThat(VoteCounter.elects(first(size), votes)).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"COPIED", "COPIED_BUT_LED"})
  void oneCopyIsTheVoteToSpareAndTwoNeedTheFifthMember(Memory copy) {
    Map<Integer, Memory> votes = votes(first(4), Memory.UNPROVEN);
    votes.put(0, copy);
    assertThat(VoteCounter.elects(first(5), votes)).isTrue();

    votes.put(1, copy);
    assertThat(VoteCounter.elects(first(5), votes)).isFalse();

    votes.put(4, Memory.UNPROVEN);
    assertThat(VoteCounter.elects(first(5), votes)).isTrue();
  }

  /** One member has caught up, so a majority has the entries of a leader that all elected. */
  @Test
  void aMovedGroupMayLoseItsFirstLeaderBeforeAllHaveCaughtUp() {
    var votes = Map.of(0, Memory.UNPROVEN, 1, Memory.COPIED_BUT_LED, 2, Memory.COPIED);

    assertThat(VoteCounter.elects(first(3), votes)).isTrue();
  }

  /** Two of them may be snapshots while two lag. Only a witness can tell that from a power cut. */
  @Test
  void fourRestartedMembersElectWithoutTheFifthWhateverTheirDisksHaveForgotten() {
    assertThat(VoteCounter.elects(first(5), votes(Set.of(0, 1, 3, 4), Memory.UNPROVEN))).isTrue();
  }

  private static Set<Integer> first(int members) {
    return IntStream.range(0, members).boxed().collect(Collectors.toSet());
  }

  private static Map<Integer, Memory> votes(Set<Integer> voters, Memory memory) {
    var votes = new HashMap<Integer, Memory>();
    voters.forEach(voter -> votes.put(voter, memory));
    return votes;
  }
}
