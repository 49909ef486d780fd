package io.ringstream.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.ingest.RefusedBatchTable.ShareRefusals;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefusedBatchTableTest {
  private static final long BATCH = 7;
  private static final long DELAY = RefusedBatchTable.SHARE_AFTER_MILLIS;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc network = new ManualRpc();
  private final ManualRpc otherNetwork = new ManualRpc();
  private final RefusedBatchTable here =
      new RefusedBatchTable(new LoopRpc(network, loop), () -> List.of(0, 1));
  private final RefusedBatchTable there =
      new RefusedBatchTable(new LoopRpc(otherNetwork, loop), List::of);

  @Test
  void anotherGatewayKnowsHowLongABatchHasWaitedUntilItIsSaved() {
    here.refused(BATCH, 1_500);
    deliver();
    assertThat(there.waitedMillis(BATCH)).isEqualTo(1_500 + DELAY);
    assertThat(there.waitedMillis(BATCH + 1)).isZero();

    here.saved(BATCH);
    deliver();
    assertThat(there.waitedMillis(BATCH)).isZero();
  }

  @Test
  void aGatewayThatTookARetryForAFirstTryDoesNotShortenItsWait() {
    there.refused(BATCH, 9_000);
    here.refused(BATCH, 1_500);
    deliver();
    assertThat(there.waitedMillis(BATCH)).isEqualTo(9_000 + DELAY);
  }

  @Test
  void aBatchThatIsNotSentAgainIsForgotten() {
    here.refused(BATCH, 1_500);
    loop.runFor(RefusedBatchTable.KEPT.toMillis());
    assertThat(here.waitedMillis(BATCH)).isZero();
  }

  @Test
  void nothingIsSentWhileNothingIsRefused() {
    here.saved(BATCH);
    loop.runFor(10 * DELAY);
    assertThat(network.waiting(ShareRefusals.class)).isEmpty();
  }

  private void deliver() {
    loop.runFor(DELAY);
    otherNetwork.ask(network.waiting(ShareRefusals.class).getFirst());
    network.reply(ShareRefusals.class, _ -> true, RpcRequest.Done.DONE);
    loop.runFor(0);
  }
}
