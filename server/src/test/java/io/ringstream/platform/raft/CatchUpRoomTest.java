package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.platform.raft.RaftMessages.RaftCall;
import io.ringstream.platform.raft.RaftMessages.Verb;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class CatchUpRoomTest {
  private static final String LONG = "x".repeat(1_000_000);

  @Test
  void aFollowerWithoutRoomForWhatItMissedGetsASnapshot(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder, 0)) {
      group.found();
      int away = (group.leaderAmong(FOUNDERS) + 1) % 3;
      List<Integer> others = FOUNDERS.stream().filter(node -> node != away).toList();
      group.stop(away);
      // The leader goes on sending the first request that failed, with the commit index of then.
      group.append(others, "second ");
      for (int entries = 0; entries < 6; entries++) {
        group.append(others, LONG);
      }

      var gotSnapshot = new AtomicBoolean();
      group.network =
          (_, to, request) -> {
            if (to == away
                && request instanceof RaftCall call
                && call.verb() == Verb.INSTALL_SNAPSHOT) {
              gotSnapshot.set(true);
            }
            return true;
          };
      group.fullDisk = group.folderOf(away);
      group.open(away, RecoveryEpoch.ONLY);
      group.awaitText(FOUNDERS, "first second " + LONG.repeat(6));

      assertThat(gotSnapshot).isTrue();
    }
  }

  @Test
  void aSecondShortageIsMetLikeTheFirst(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder, 0)) {
      group.found();
      int away = (group.leaderAmong(FOUNDERS) + 1) % 3;
      String text = "first ";
      for (int shortage = 0; shortage < 2; shortage++) {
        text += missEntries(group, away);
        group.network = InProcessGroup.Network.SOUND;
        group.awaitText(FOUNDERS, text);
        group.fullDisk = folder;
        group.append(FOUNDERS, "!");
        text += "!";
        group.awaitText(FOUNDERS, text);
      }
    }
  }

  @Test
  void aFollowerWithoutRoomWaitsForSomeWhileTheThirdIsDown(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder, 0)) {
      group.found();
      int away = (group.leaderAmong(FOUNDERS) + 1) % 3;
      String text = "first " + missEntries(group, away);
      int down = (away + 1) % 3;
      group.network = (from, to, _) -> from != down && to != down;
      Thread.sleep(4_000);
      assertThat(group.text(away).length()).isLessThan(text.length());

      group.fullDisk = folder;

      group.awaitText(List.of(away), text);
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "A shard has no leader if one node has no room for what it missed and another is down",
      withExceptions = KnownBug.class)
  void theGroupHasALeaderForReadsMeanwhile(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder, 0)) {
      group.found();
      int full = (group.leaderAmong(FOUNDERS) + 1) % 3;
      missEntries(group, full);
      int down = group.leaderAmong(FOUNDERS.stream().filter(node -> node != full).toList());
      group.network = (from, to, _) -> from != down && to != down;
      ReplicatedLog<String> complete = group.log(3 - full - down);
      Thread.sleep(4_000);

      // No second disk has room for a new entry, so none may be acknowledged.
      assertThat(complete.append(new byte[] {'!'})).failsWithin(Duration.ofSeconds(1));
      KnownBug.showsIn(
          () -> assertThat(complete.confirmLeadership()).succeedsWithin(Duration.ofSeconds(1)));
    }
  }

  private static String missEntries(InProcessGroup group, int away) throws InterruptedException {
    group.network = (from, to, _) -> from != away && to != away;
    group.fullDisk = group.folderOf(away);
    for (int entries = 0; entries < 6; entries++) {
      group.append(FOUNDERS.stream().filter(node -> node != away).toList(), LONG);
    }
    return LONG.repeat(6);
  }

  @Test
  void entriesThatTheGroupNeedsAFollowerForAreNeverRefused(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder, 0)) {
      group.found();
      int leader = group.leaderAmong(FOUNDERS);
      group.stop((leader + 1) % 3);
      group.fullDisk = group.folderOf((leader + 2) % 3);

      assertThat(group.append(List.of(leader), LONG)).isNotNull();
    }
  }
}
