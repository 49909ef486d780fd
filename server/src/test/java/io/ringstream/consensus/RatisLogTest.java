package io.ringstream.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.control.ControlMachine;
import io.ringstream.net.Endpoint;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ratis itself, as the only member of its group, on a network where nobody ever replies. */
@Timeout(60)
class RatisLogTest {
  @Test
  void aLeaderThatWaitsForANewcomerDoesNotSayThatTheMembersAreSettled(@TempDir Path folder)
      throws InterruptedException {
    var logs = new RatisLogs(new Endpoint(new ManualPeers(), new ManualLoop()), false);
    ReplicatedLog<Boolean> log =
        logs.open(0, folder.resolve("log"), List.of(0), Long.MAX_VALUE, new ControlMachine());
    try {
      while (!log.isLeader() || log.members().isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(log.members()).containsExactly(0);

      log.steer(List.of(0, 1), false);

      assertThat(log.members()).isEmpty();
    } finally {
      log.close();
    }
  }
}
