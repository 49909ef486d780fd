package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.platform.disk.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class OldDiskTest {
  @Test
  void aDiskThatEndsInAnUncommittedEntryCatchesUpWithTheSameLeader(@TempDir Path folder)
      throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      int deposed = group.leaderAmong(FOUNDERS);
      List<Integer> others = FOUNDERS.stream().filter(node -> node != deposed).toList();
      group.network = (from, to, _) -> from != deposed && to != deposed;
      group.log(deposed).append("uncommitted ".getBytes(UTF_8));
      group.append(others, "second ");
      group.stop(deposed);
      Path copy = folder.resolve("copy");
      try (Stream<Path> paths = Files.walk(group.folderOf(deposed))) {
        for (Path path : paths.toList()) {
          Files.copy(path, copy.resolve(group.folderOf(deposed).relativize(path)));
        }
      }
      group.network = InProcessGroup.Network.SOUND;
      group.open(deposed, RecoveryEpoch.ONLY);
      group.append(others, "third");
      group.awaitText(FOUNDERS, "first second third");

      group.stop(deposed);
      DurableFiles.deleteTree(group.folderOf(deposed));
      Files.move(copy, group.folderOf(deposed));
      group.open(deposed, RecoveryEpoch.ONLY);

      group.awaitText(FOUNDERS, "first second third");
    }
  }
}
