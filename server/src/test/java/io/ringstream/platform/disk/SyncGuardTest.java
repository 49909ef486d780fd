package io.ringstream.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.platform.loop.EventLoops;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SyncGuardTest {
  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"main", "ring", "feed", "home", "worker"})
  void aSyncOnALoopThatRoundsWaitForFailsATest(String loop) {
    assertThatThrownBy(() -> SyncGuard.strictly(() -> EventLoops.runGuarded(loop, this::write)))
        .hasMessageContaining("syncs on the " + loop + " loop");
  }

  @Test
  void otherLoopsMaySync() {
    SyncGuard.strictly(() -> EventLoops.runGuarded("upkeep", this::write));

    assertThat(folder.resolve("file")).exists();
  }

  @Test
  void aRunningNodeStillSyncs() {
    EventLoops.runGuarded("main", this::write);

    assertThat(folder.resolve("file")).exists();
  }

  private void write() {
    DurableFiles.write(folder.resolve("file"), new byte[1]);
  }
}
