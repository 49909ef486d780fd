package io.ringstream.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.SlowNode;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatencyProbesTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private CompletableFuture<?> sync = completedFuture(0);
  private LatencyProbes probes;

  @BeforeEach
  void start(@TempDir Path folder) {
    var metadataCache = new MetadataCache(folder.resolve("plan"));
    metadataCache.adopt(MetadataUpdate.of(TestMetadata.founding(2), 0));
    probes =
        new LatencyProbes(
            new LatencyProbes.Machine(loop, () -> 0, () -> sync),
            peers,
            metadataCache,
            new InboundProbe(TestMetadata.members(2).getFirst(), loop, peers, _ -> {}));
    loop.runFor(1_000);
  }

  @Test
  void aNetworkIsSlowOnlyIfEveryRecentPingWas() {
    answerAfter(150, 180, 5, 190, 160);
    assertThat(probes.delays().networkMs()).isEqualTo(5);

    answerAfter(310, 300, 320, 330, 340);
    assertThat(probes.delays().networkMs()).isEqualTo(300);
  }

  @Test
  void aDiskWhoseSyncsFailAtOnceCountsAsSlowUntilTheySucceed() {
    sync = CompletableFuture.failedFuture(new IOException("Input/output error"));
    loop.runFor(5_000);
    assertThat(probes.delays().diskMs()).isEqualTo(60_000);

    sync = completedFuture(0);
    loop.runFor(5_000);
    assertThat(probes.delays().diskMs()).isZero();
  }

  @Test
  void aDiskCountsAsHungWhileOneSyncTakesVeryLong() {
    var stuck = new CompletableFuture<Integer>();
    sync = stuck;
    loop.runFor(10_000);
    assertThat(probes.isDiskHung()).isFalse();
    loop.runFor(10_000);
    assertThat(probes.isDiskHung()).isTrue();

    stuck.complete(0);
    loop.runFor(1_000);
    assertThat(probes.isDiskHung()).isFalse();
  }

  @Test
  void aNodeThatItsPeersCannotCallBackSaysSoUntilOneDoes() {
    for (int second = 0; second < InboundProbe.UNREACHABLE_AFTER_SAMPLES; second++) {
      assertThat(probes.delays().networkMs()).isZero();
      peers.reply(InboundProbe.CallBack.class, _ -> true, new InboundProbe.CallBackResult(false));
      loop.runFor(1_000);
    }
    assertThat(probes.delays().networkMs()).isEqualTo(SlowNode.UNREACHABLE_MILLIS);

    peers.ask(new LatencyProbes.Ping());
    loop.runFor(1_000);
    assertThat(probes.delays().networkMs()).isZero();
  }

  @Test
  void aNodeThatIsCutOffBothWaysDoesNotBlameItsPort() {
    loop.runFor(20_000);

    assertThat(probes.delays().networkMs()).isZero();
  }

  private void answerAfter(int... millis) {
    for (int delay : millis) {
      loop.runFor(delay);
      peers.reply(LatencyProbes.Ping.class, _ -> true, RpcRequest.Done.DONE);
      loop.runFor(1_000 - delay);
    }
  }
}
