package io.ringstream.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 of five pings its peers for ten minutes. */
class LostPacketsTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final Random random = new Random(1);
  private int maxRequestBytes = Integer.MAX_VALUE;
  @TempDir private Path folder;

  @Test
  void aNodeThatLosesThreePacketsInTenReportsASlowNetwork() {
    assertThat(slowSeconds(_ -> roundTripLosing(0.3))).isGreaterThan(500);
  }

  @Test
  void itsPeersDoNot() {
    assertThat(slowSeconds(peer -> peer == 1 ? roundTripLosing(0.3) : 1)).isZero();
  }

  @Test
  void aFewLossesAreNoFault() {
    assertThat(slowSeconds(_ -> roundTripLosing(0.01))).isZero();
  }

  @Test
  void aNodeThatIsOftenTooBusyToReadItsRepliesIsNotSlow() {
    assertThat(slowSeconds(_ -> loop.nowMillis() / 1_000 % 3 == 0 ? 1 : 600 + random.nextInt(100)))
        .isZero();
  }

  @Test
  void aNodeThatGetsNoLargePacketReportsASlowNetwork() {
    maxRequestBytes = 1_400;
    int slow = slowSeconds(_ -> 1);

    assertThat(slow).isGreaterThan(500);
  }

  private long roundTripLosing(double share) {
    long millis = 1;
    for (int way = 0; way < 2; way++) {
      for (long wait = 200; random.nextDouble() < share; wait *= 2) {
        millis += wait;
      }
    }
    return millis;
  }

  private int slowSeconds(IntToLongFunction roundTripMillis) {
    var peers = new Peers(loop, roundTripMillis, maxRequestBytes);
    var probes =
        new LatencyProbes(
            new LatencyProbes.Machine(loop, () -> 0, () -> completedFuture(0)),
            peers,
            TestMetadata.metadataCache(folder, TestMetadata.founding(5)),
            new InboundProbe(TestMetadata.members(5).getFirst(), loop, peers, _ -> {}));
    int slow = 0;
    for (int second = 0; second < 600; second++) {
      loop.runFor(1_000);
      slow += probes.delays().networkMs() >= 100 ? 1 : 0;
    }
    return slow;
  }

  private record Peers(ManualEventLoop loop, IntToLongFunction roundTripMillis, int maxBytes)
      implements Rpc {
    @Override
    public int self() {
      return 0;
    }

    @Override
    public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
      long millis = roundTripMillis.applyAsLong(node);
      return (request instanceof LatencyProbes.Ping || request instanceof LargeMessages.Echo)
              && CborCodec.encode(request).length <= maxBytes
              && millis < timeoutMillis
          ? loop.pause(millis).thenApply(_ -> null)
          : new CompletableFuture<>();
    }

    @Override
    public <R, Q extends RpcRequest<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}

    @Override
    public void meet(Collection<NodeAddress> members) {}
  }
}
