package io.ringstream.platform.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaderClientTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final LeaderClient client =
      new LeaderClient(new LoopRpc(new ManualRpc(), loop), () -> List.of(1, 2, 3));
  private final Map<Integer, CompletableFuture<String>> tries = new TreeMap<>();

  @Test
  void aRequestThatWaitsForASilentLeaderGoesToTheNewOne() {
    CompletableFuture<String> reply = call(true);

    client.turnTo(3);
    tries.get(1).completeExceptionally(RpcException.unknown("node 1 has fallen silent"));
    loop.runFor(100);
    tries.get(3).complete("saved");
    loop.runFor(0);

    assertThat(reply).isCompletedWithValue("saved");
    assertThat(tries).containsOnlyKeys(1, 3);
  }

  @Test
  void oneThatMustNotBeRepeatedStays() {
    CompletableFuture<String> reply = call(false);

    client.turnTo(3);
    loop.runFor(100);

    assertThat(reply).isNotDone();
    assertThat(tries).containsOnlyKeys(1);
  }

  private CompletableFuture<String> call(boolean repeatable) {
    return client.call(
        (node, _) -> tries.computeIfAbsent(node, _ -> new CompletableFuture<>()),
        repeatable,
        4_000);
  }
}
