package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.config.Configs;
import io.ringstream.config.NodeConfig;
import io.ringstream.consensus.Epoch;
import io.ringstream.consensus.Machine;
import io.ringstream.consensus.ReplicatedLog;
import io.ringstream.control.ControlClient;
import io.ringstream.control.ControlMessages.Present;
import io.ringstream.control.ControlMessages.Read;
import io.ringstream.forest.ForestLimits;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loops;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Placement;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.plan.Revision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardsTest {
  private final ManualLoop loop = new ManualLoop();
  private final ManualPeers peers = new ManualPeers();

  @Test
  void aReplicaIsDeletedOnlyByAPlanThatAQuorumHasConfirmed(@TempDir Path data) throws IOException {
    Path replica = Files.createDirectories(data.resolve("shard-1/links"));
    Plan old = Plans.founding(4);
    for (int shard = 0; shard < 4; shard++) {
      old = old.withPlacement(shard, Placement.at(List.of(1, 2, 3)));
    }
    Briefing briefing = Plans.briefing(data, old);
    NodeConfig config = Configs.of("c", 0, old.members(), data, Duration.ZERO, Duration.ofDays(1));
    var control = new ControlClient(config, new Endpoint(peers, loop), briefing);
    new Shards(
        config,
        1,
        peers,
        Loops.named(_ -> loop),
        ShardsTest::noLog,
        briefing,
        control,
        new ForestLimits(4, 0, 0, 1_000));

    loop.runFor(500);
    assertThat(replica).as("before control has answered").exists();

    peers.reply(Read.class, _ -> true, new Present(7, new long[4], 9));
    loop.runFor(500);
    assertThat(replica).as("while this node's plan is older than control's").exists();

    briefing.adopt(Revision.of(old.withVersion(9), 0));
    loop.runFor(500);
    assertThat(replica).doesNotExist();
  }

  private static <R> ReplicatedLog<R> noLog(
      int group,
      Path folder,
      List<Integer> members,
      Epoch epoch,
      long snapshotBytes,
      Machine<R> machine) {
    throw new AssertionError("the plan gives this node no replica");
  }
}
