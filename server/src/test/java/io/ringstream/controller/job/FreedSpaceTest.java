package io.ringstream.controller.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ringstream.KnownBug;
import io.ringstream.metadata.TestMetadata;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FreedSpaceTest extends JobQueueFixture {
  @Test
  void replicasThatStandInForAbsentMembersAreNoReasonForAging() {
    standInForFourMembersAt(90);

    assertThat(scheduler.usage(state()).diskFill()).isCloseTo(0.45, within(0.01));
  }

  @Test
  void aDiskThatTheyFillCountsOnlyOnceTheMembersHaveStayedAwayForHours() {
    standInForFourMembersAt(97);
    assertThat(scheduler.usage(state()).diskFull()).isFalse();

    reportFor(6 * 3_600, 97);

    assertThat(scheduler.usage(state()).diskFull()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Aging goes by the fullest disk, though replicas could move off it",
      withExceptions = KnownBug.class)
  void oneSmallDiskAmongEmptyOnesIsNoReasonForAging() {
    var six = TestMetadata.founding(6);
    commit(next -> next.revise(next.metadata().withMembers(six.members(), six.draining())));
    IntStream.range(0, 6).forEach(node -> reportDisk(node, node == 0 ? 90 : 10, 0, 0));

    KnownBug.showsIn(() -> assertThat(scheduler.usage(state()).diskFill()).isLessThan(0.85));
  }

  private void standInForFourMembersAt(long usedBytes) {
    var six = TestMetadata.founding(6);
    commit(next -> next.revise(next.metadata().withMembers(six.members(), six.draining())));
    reportFor(300, usedBytes);
  }

  private void reportFor(int seconds, long usedBytes) {
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1_000;
      IntStream.range(0, 2).forEach(node -> reportDisk(node, usedBytes, 0, 0));
    }
  }
}
