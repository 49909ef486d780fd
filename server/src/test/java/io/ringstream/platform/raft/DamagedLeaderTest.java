package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class DamagedLeaderTest {
  private static final String HALF_A_FILE = "x".repeat(RatisSettings.LOG_FILE_BYTES / 2);

  @ParameterizedTest(name = "the file is deleted: {0}")
  @ValueSource(booleans = {false, true})
  void aFollowerCatchesUpThoughTheLeaderCannotReadWhatItNeeds(boolean deleted, @TempDir Path folder)
      throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      int absent = (group.leaderAmong(FOUNDERS) + 1) % FOUNDERS.size();
      List<Integer> others = FOUNDERS.stream().filter(node -> node != absent).toList();
      group.stop(absent);
      // So many that the first ones have left the leader's cache.
      for (int entry = 0; entry < 10; entry++) {
        group.append(others, HALF_A_FILE);
      }
      Path own = RaftLogVerifier.foldersIn(group.folderOf(group.leaderAmong(others))).getFirst();
      for (Path file : RaftLogVerifier.filesOfEntries(own).subList(1, 8)) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        if (deleted) {
          Files.delete(file);
        }
      }

      group.open(absent, RecoveryEpoch.ONLY);

      group.awaitText(FOUNDERS, "first " + HALF_A_FILE.repeat(10));
    }
  }
}
