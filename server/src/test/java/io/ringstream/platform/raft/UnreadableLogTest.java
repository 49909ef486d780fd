package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
      InProcessGroup.await(() -> succeeds(() -> group.open(0, RecoveryEpoch.ONLY)));
      group.awaitText(FOUNDERS, "first ");
    }
  }

  @Test
  void soItIsIfItsListOfMembersCannotBeRead(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      group.stop(0);
      Path own = RaftLogVerifier.foldersIn(group.folderOf(0)).getFirst();
      Path file = own.resolve(RaftLogVerifier.MEMBERS);
      Files.delete(file);
      Files.createDirectory(file);

      group.network = (from, _, _) -> from != 0;
      assertThatThrownBy(() -> group.taker(0, FOUNDERS, List.of()).opens(null))
          .hasMessageContaining(group.folderOf(0).toString());

      group.network = InProcessGroup.Network.SOUND;
      InProcessGroup.await(() -> succeeds(() -> group.taker(0, FOUNDERS, List.of()).opens(null)));
      group.awaitText(FOUNDERS, "first ");
    }
  }

  private static boolean succeeds(Runnable opening) {
    try {
      opening.run();
      return true;
    } catch (UncheckedIOException noLeaderYet) {
      return false;
    }
  }
}
