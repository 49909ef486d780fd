package io.ringstream.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatencyProbesTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private LatencyProbes probes;

  @BeforeEach
  void start(@TempDir Path folder) {
    var metadataCache = new MetadataCache(folder.resolve("plan"));
    metadataCache.adopt(MetadataUpdate.of(TestMetadata.founding(2), 0));
    probes =
        new LatencyProbes(
            new LatencyProbes.Machine(loop, () -> 0, () -> completedFuture(0)),
            peers,
            metadataCache);
    loop.runFor(1_000);
  }

  @Test
  void aNetworkIsSlowOnlyIfEveryRecentPingWas() {
    answerAfter(150, 180, 5, 190, 160);
    assertThat(probes.delays().networkMs()).isEqualTo(5);

    answerAfter(310, 300, 320, 330, 340);
    assertThat(probes.delays().networkMs()).isEqualTo(300);
  }

  private void answerAfter(int... millis) {
    for (int delay : millis) {
      loop.runFor(delay);
      peers.reply(LatencyProbes.Ping.class, _ -> true, RpcRequest.Done.DONE);
      loop.runFor(1_000 - delay);
    }
  }
}
