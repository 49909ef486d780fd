package io.ringstream.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.ControllerMessages.GetMetadata;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SoleMemberWarningTest {
  @Test
  void theStatusOfASoleMemberNamesTheNodeThatItWaitsFor(@TempDir Path data) {
    var peers = new ManualRpc();
    var loop = new ManualEventLoop();
    Duration day = Duration.ofDays(1);
    var client =
        new ControllerClient(
            Configs.of("c", 0, TestMetadata.members(2), data, day, day),
            new LoopRpc(peers, loop),
            TestMetadata.metadataCache(data, TestMetadata.founding(1)));

    client.askForMetadata(1, 1_000);
    peers.fail(GetMetadata.class, RpcException.declined("out of reach"));
    loop.runFor(1);

    assertThat(String.join(" ", client.unreachableWarnings()))
        .contains("trust-disk setting if they never joined", "Node 1 does not answer");
  }
}
