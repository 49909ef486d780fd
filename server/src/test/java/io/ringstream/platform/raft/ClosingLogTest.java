package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ClosingLogTest {
  /** Ratis would wait for that thread while it holds the lock, which the thread may need. */
  @Test
  void theThreadThatEvictsEntriesEndsBeforeClosingTakesTheLogsLock(@TempDir Path folder)
      throws Exception {
    try (var group = new InProcessGroup(folder)) {
      var member = (RatisLog<?>) group.open(0, List.of(0), RecoveryEpoch.FIRST);
      group.append(List.of(0), "first ");
      var log = (RaftLogBase) member.division().getRaftLog();
      var evictor =
          (Thread) ((AtomicReference<?>) read(read(log, "cacheEviction"), "daemon")).get();
      Thread closer;
      boolean hasEnded;

      try (var _ = log.readLock()) {
        closer = Thread.ofPlatform().start(() -> group.stop(0));
        hasEnded = evictor.join(Duration.ofSeconds(30));
      }

      closer.join();
      assertThat(hasEnded).isTrue();
    }
  }

  private static Object read(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
