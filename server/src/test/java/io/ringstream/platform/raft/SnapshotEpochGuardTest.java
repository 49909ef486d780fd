package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The group is in epoch 3, whose floor is entry 50 of a term in epoch 2. */
class SnapshotEpochGuardTest {
  private static final long FLOOR_TERM = 2_000_000_007L;
  private static final LogEntryId FLOOR = new LogEntryId(FLOOR_TERM, 50);
  private static final LogEntryId OLD_SNAPSHOT = new LogEntryId(4, 20);

  @Test
  void anOldSnapshotIsKeptIfTheFloorsLeaderExtendedIt() {
    assertThat(isSettled(OLD_SNAPSHOT, FLOOR)).isTrue();
    assertThat(isSettled(OLD_SNAPSHOT, new LogEntryId(FLOOR_TERM, 45))).isTrue();
  }

  @Test
  void anOldSnapshotIsInDoubtIfOnlyAnotherLeaderExtendedIt() {
    assertThat(isSettled(OLD_SNAPSHOT, new LogEntryId(4, 50))).isFalse();
    assertThat(isSettled(OLD_SNAPSHOT, new LogEntryId(FLOOR_TERM - 1, 45))).isFalse();
    assertThat(isSettled(OLD_SNAPSHOT, LogEntryId.NONE)).isFalse();
  }

  @Test
  void aSnapshotBeyondTheFloorIsInDoubt() {
    assertThat(isSettled(new LogEntryId(FLOOR_TERM, 51), FLOOR)).isFalse();
  }

  private static boolean isSettled(LogEntryId snapshot, LogEntryId nearestFloor) {
    var guard =
        new SnapshotEpochGuard(new RecoveryEpoch(3, FLOOR, false, RecoveryEpoch.Kind.WITNESSED));
    guard.opened(snapshot, nearestFloor);
    return guard.isSettled(snapshot);
  }
}
