package io.ringstream.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskCallsTest {
  private final DiskCalls.Timer timer =
      new DiskCalls.Timer(thread -> thread.equals(Thread.currentThread()));

  @Test
  void aCallCountsForAsLongAsItLasts() {
    try (var _ = DiskCalls.begin()) {
      assertThat(longestOf(21)).isEqualTo(20);
    }
    assertThat(timer.tick()).isZero();
  }

  @Test
  void callsThatFollowEachOtherDoNotAddUp() {
    for (int call = 0; call < 20; call++) {
      try (var _ = DiskCalls.begin()) {
        assertThat(longestOf(3)).isEqualTo(2);
      }
    }
  }

  @Test
  void aLargeFileMayTakeLongerToSync() {
    try (var _ = DiskCalls.beginSyncOf(64 << 20)) {
      assertThat(longestOf(21)).isEqualTo(4);
    }
  }

  @Test
  void aSharedFolderThatHangsIsNotHeldAgainstTheNode() {
    DiskCalls.onAnotherDisk(
        () -> {
          try (var _ = DiskCalls.begin()) {
            assertThat(longestOf(21)).isZero();
          }
        });
  }

  private int longestOf(int ticks) {
    int longest = 0;
    for (int tick = 0; tick < ticks; tick++) {
      longest = Math.max(longest, timer.tick());
    }
    return longest;
  }
}
