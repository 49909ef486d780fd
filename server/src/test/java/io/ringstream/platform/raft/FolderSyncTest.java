package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderSyncTest {
  @TempDir Path folder;
  private long nowMillis;

  @Test
  void aChangeWithinTheSameWholeSecondIsSyncedWhateverTheFileServersClockSays() throws Exception {
    var second = FileTime.fromMillis(1_000_000);
    var sync = new FolderSync(folder, () -> Duration.ofMillis(nowMillis).toNanos());
    Files.setLastModifiedTime(folder, second);
    assertThat(syncsAt(0, sync)).isTrue();
    assertThat(syncsAt(100, sync)).isTrue();

    Files.createFile(folder.resolve("vote"));
    Files.setLastModifiedTime(folder, second);

    assertThat(syncsAt(5_000, sync)).as("after a change that left the time alone").isTrue();
    assertThat(syncsAt(5_001, sync)).as("once the second is over").isFalse();
  }

  @Test
  void withFineTimesAFolderAtRestIsSoonLeftAlone() throws Exception {
    var sync = new FolderSync(folder, () -> Duration.ofMillis(nowMillis).toNanos());
    Files.setLastModifiedTime(folder, FileTime.fromMillis(1_000_123));
    assertThat(syncsAt(0, sync)).isTrue();
    assertThat(syncsAt(60, sync)).isTrue();
    assertThat(syncsAt(61, sync)).isFalse();

    Files.createFile(folder.resolve("vote"));

    assertThat(syncsAt(62, sync)).isTrue();
  }

  private boolean syncsAt(long millis, FolderSync sync) throws Exception {
    nowMillis = millis;
    return !Syncs.below(folder, sync::syncIfChanged).isEmpty();
  }
}
