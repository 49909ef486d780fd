package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.controller.protocol.ControllerMessages.ReadWatermark;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.RecoveryEpoch;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.raft.ReplicatedStateMachine;
import io.ringstream.platform.rpc.ManualRpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalShardReplicasTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();

  @Test
  void aReplicaIsDeletedOnlyByMetadataThatAQuorumHasConfirmed(@TempDir Path data)
      throws IOException {
    Path replica = Files.createDirectories(data.resolve("shard-1/links"));
    ClusterMetadata old = TestMetadata.founding(4);
    for (int shard = 0; shard < 4; shard++) {
      old = old.withPlacement(shard, ReplicaPlacement.at(List.of(1, 2, 3)));
    }
    MetadataCache metadataCache = TestMetadata.metadataCache(data, old);
    NodeConfig config = Configs.of("c", 0, old.members(), data, Duration.ZERO, Duration.ofDays(1));
    var control = new ControllerClient(config, new LoopRpc(peers, loop), metadataCache);
    new LocalShardReplicas(
        config,
        1,
        peers,
        EventLoops.named(_ -> loop),
        LocalShardReplicasTest::noLog,
        metadataCache,
        control,
        new ForestMemoryLimits(4, 0, 0, 1_000),
        () -> new NodeReport.Disk(0, false));

    loop.runFor(500);
    assertThat(replica).as("before control has answered").exists();

    peers.reply(ReadWatermark.class, _ -> true, new ReadResponse(7, new long[4], 9));
    loop.runFor(500);
    assertThat(replica).as("while this node's plan is older than control's").exists();

    metadataCache.adopt(MetadataUpdate.of(old.withVersion(9), 0));
    loop.runFor(500);
    assertThat(replica).doesNotExist();
  }

  private static <R> ReplicatedLog<R> noLog(
      int group,
      Path folder,
      List<Integer> members,
      RecoveryEpoch epoch,
      long snapshotBytes,
      ReplicatedStateMachine<R> machine) {
    throw new AssertionError("the plan gives this node no replica");
  }
}
