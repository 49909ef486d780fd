package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class UnreadableLogTest {
  /** A folder in a file's place fails every read, as a bad sector does. */
  @Test
  void itIsCopiedAgainOnlyOnceTheOthersHaveALeader(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      group.stop(0);
      Path own = RaftLogVerifier.foldersIn(group.folderOf(0)).getFirst();
      Path file = RaftLogVerifier.filesOfEntries(own).getLast();
      Files.delete(file);
      Files.createDirectory(file);

      group.network = (from, _, _) -> from != 0;
      assertThatThrownBy(() -> group.open(0, RecoveryEpoch.ONLY))
          .isInstanceOf(UncheckedIOException.class);
      assertThat(file).exists();

      group.network = InProcessGroup.Network.SOUND;
      InProcessGroup.await(() -> opens(group));
      group.awaitText(FOUNDERS, "first ");
    }
  }

  private static boolean opens(InProcessGroup group) {
    try {
      group.open(0, RecoveryEpoch.ONLY);
      return true;
    } catch (UncheckedIOException noLeaderYet) {
      return false;
    }
  }
}
