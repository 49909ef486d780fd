package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.ControllerMessages.GetMetadata;
import io.ringstream.controller.protocol.ControllerMessages.MetadataResponse;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SoleMemberGuardTest {
  private final ManualRpc peers = new ManualRpc();
  private final ManualEventLoop loop = new ManualEventLoop();
  @TempDir private Path data;
  private MetadataCache cache;

  @Test
  void aClusterOfOneAsksNobody() {
    assertThat(guard(1).passes(cache.metadata())).isTrue();
  }

  @Test
  void aSoleMemberWaitsUntilTheOtherNodesInItsSettingsKnowNothingNewer() {
    SoleMemberGuard guard = guard(2);
    assertThat(guard.passes(cache.metadata())).isFalse();

    peers.fail(GetMetadata.class, RpcException.declined("out of reach"));
    loop.runFor(0);
    assertThat(guard.passes(cache.metadata())).isFalse();

    peers.reply(GetMetadata.class, _ -> true, new MetadataResponse(null, Set.of(), false));
    loop.runFor(0);
    assertThat(guard.passes(cache.metadata())).isTrue();
  }

  private SoleMemberGuard guard(int configured) {
    cache = TestMetadata.metadataCache(data, TestMetadata.founding(1));
    Duration day = Duration.ofDays(1);
    return new SoleMemberGuard(
        Configs.of("c", 0, TestMetadata.members(configured), data, day, day),
        new LoopRpc(peers, loop),
        cache);
  }
}
