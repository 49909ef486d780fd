package io.ringstream.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.ControllerMessages.CopyHistory;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveFollowerTest {
  @Test
  void onlyMembersMayCopyTheArchive(@TempDir Path data) {
    var peers = new ManualRpc();
    var loop = new ManualEventLoop();
    var endpoint = new LoopRpc(peers, loop);
    Duration day = Duration.ofDays(1);
    NodeConfig config = Configs.of("c", 0, TestMetadata.members(3), data, day, day);
    MetadataCache cache = TestMetadata.metadataCache(data, TestMetadata.founding(3));
    new ArchiveFollower(endpoint, cache, new ControllerClient(config, endpoint, cache), day);

    var member = peers.ask(new CopyHistory(1, 0, 0));
    var waiting = peers.ask(new CopyHistory(9, 0, 0));
    loop.runFor(1);

    assertThat(member).isCompleted();
    assertThat(waiting).isCompletedExceptionally();
  }
}
