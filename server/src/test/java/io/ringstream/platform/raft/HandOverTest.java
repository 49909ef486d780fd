package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static io.ringstream.platform.raft.InProcessGroup.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HandOverTest {
  @TempDir private Path folder;

  /** The leader's own reconfigurer is idle, and this one is told that its log stands still. */
  @Test
  void aLeaderWhoseLogStallsStepsDownIfItCannotNameASuccessor() throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      var leader = (RatisLog<String>) group.log(group.leaderAmong(FOUNDERS));
      long term = leader.standing().term();
      var member = leader.division();
      var reconfigurer =
          new GroupReconfigurer(
              member.getRaftServer(),
              member.getMemberId().getGroupId(),
              Runnable::run,
              () -> -1,
              () -> Map.of(7, 1L, 8, 1L));

      for (long millis = 0; millis <= StalledLog.STALLED_MILLIS + 200; millis += 100) {
        reconfigurer.leaveIfStalled(/* canTransfer= */ false, millis);
      }

      await(() -> leader.standing().term() > term);
      assertThat(reconfigurer.isStillStalled(member.getRaftLog())).as("it has synced").isFalse();
    }
  }

  /** A leader names no members while it hands over, and takes no entry. */
  @Test
  void theLeadGoesBackToALostLeaderOnlyOnceThatHasAnswered() throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      int lost = group.leaderAmong(FOUNDERS);
      List<Integer> wanted = List.of(lost, (lost + 1) % 3, (lost + 2) % 3);
      List<Integer> others = wanted.subList(1, 3);
      group.network = (from, to, _) -> from != lost && to != lost;
      ReplicatedLog<String> successor = group.log(group.leaderAmong(others));
      await(() -> !successor.members().isEmpty());

      successor.reconfigure(wanted, /* firstIsReady= */ true);
      successor.handOver(List.of(lost));

      assertThat(successor.members()).containsExactlyInAnyOrderElementsOf(FOUNDERS);

      await(() -> !group.log(lost).isLeader());
      group.network = InProcessGroup.Network.SOUND;
      await(
          () -> {
            others.forEach(node -> group.log(node).reconfigure(wanted, /* firstIsReady= */ true));
            return group.log(lost).isLeader();
          });
    }
  }
}
