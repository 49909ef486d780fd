package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.raft.RaftMessages.AppendErasure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An erasure completes by itself, and only when the member's own files are gone. */
@Timeout(180)
class LogEraserTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private InProcessGroup group;
  private int leader;
  private int follower;

  @BeforeEach
  void found(@TempDir Path folder) throws InterruptedException {
    group = new InProcessGroup(folder);
    group.found();
    leader = group.leaderAmong(FOUNDERS);
    follower = (leader + 1) % FOUNDERS.size();
  }

  @AfterEach
  void close() {
    group.close();
  }

  /** The file stands for one that Ratis has forgotten, and has yet to delete or never will. */
  @Test
  void itDoesNotCompleteWhileAFileWithOldEntriesIsLeft() throws Exception {
    group.log(follower).erase().get();
    Path left;
    try (var files =
        Files.find(group.folderOf(follower), 3, (path, _) -> path.endsWith("raft-meta"))) {
      left = Files.createFile(files.findFirst().orElseThrow().resolveSibling("log_0-0"));
    }

    assertThat(group.log(follower).erase()).succeedsWithin(PATIENCE);

    assertThat(left).doesNotExist();
  }

  @Test
  void aLogThatTheLeadersSnapshotHasEmptiedIsErased() throws Exception {
    group.network = (from, to, _) -> from != follower && to != follower;
    List<Integer> others = FOUNDERS.stream().filter(node -> node != follower).toList();
    group.append(others, "second ");
    for (int node : others) {
      group.log(node).erase().get();
    }
    group.network = (_, _, request) -> !(request instanceof AppendErasure);
    group.awaitText(FOUNDERS, "first second ");

    assertThat(group.log(follower).erase()).succeedsWithin(PATIENCE);
  }

  @Test
  void anErasureInTheMiddleOfABatchIsMadeUpForAtItsEnd() throws Exception {
    var asked = new AtomicInteger();
    group.network =
        (_, _, request) -> !(request instanceof AppendErasure) || asked.incrementAndGet() == 1;
    group.machine(leader).canSnapshot = false;
    var erased = group.log(leader).erase();
    InProcessGroup.await(() -> asked.get() > 1);

    group.machine(leader).canSnapshot = true;
    group.append(FOUNDERS, "second ");

    assertThat(erased).succeedsWithin(PATIENCE);
  }
}
