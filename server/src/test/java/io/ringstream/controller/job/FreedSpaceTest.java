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
  @ExpectedToFail(
      value = "A disk that is full counts for aging, though a repair has taken the room",
      withExceptions = KnownBug.class)
  void norAreTheyOnceTheDiskIsFull() {
    standInForFourMembersAt(97);

    KnownBug.showsIn(() -> assertThat(scheduler.usage(state()).diskFull()).isFalse());
  }

  private void standInForFourMembersAt(long usedBytes) {
    var six = TestMetadata.founding(6);
    commit(next -> next.revise(next.metadata().withMembers(six.members(), six.draining())));
    for (int second = 0; second < 300; second++) {
      nowMillis += 1_000;
      IntStream.range(0, 2).forEach(node -> reportDisk(node, usedBytes, 0, 0));
    }
  }
}
