package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static io.ringstream.platform.raft.InProcessGroup.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SkippedDataTest {
  @TempDir private Path folder;

  @Test
  void aLeaderKnowsThatAFollowerLacksDataByTheTimeItsSnapshotCountsAsSynced() throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      int third = (group.leaderAmong(FOUNDERS) + 1) % 3;
      List<Integer> others = FOUNDERS.stream().filter(node -> node != third).toList();
      group.network = (from, to, _) -> from != third && to != third;
      long missed = 0;
      // The leader goes on sending the first entries that failed, even once they are erased.
      for (String word : List.of("second ", "third ")) {
        missed = group.append(others, word).index();
        group.awaitText(others, group.text(group.leaderAmong(others)));
        others.stream().map(node -> group.log(node).erase()).toList().forEach(it -> it.join());
      }
      group.network = InProcessGroup.Network.SOUND;

      ReplicatedLog<String> leader = group.log(group.leaderAmong(others));
      while (leader.syncedByFollowers().get(third) < missed) {
        Thread.sleep(1);
        leader = group.log(group.leaderAmong(others));
      }
      assertThat(leader.incompleteFollowers()).containsExactly(third);

      group.machine(third).lacksSkippedData = false;
      await(
          () ->
              FOUNDERS.stream()
                  .map(group::log)
                  .anyMatch(log -> log.isLeader() && log.incompleteFollowers().isEmpty()));
    }
  }
}
