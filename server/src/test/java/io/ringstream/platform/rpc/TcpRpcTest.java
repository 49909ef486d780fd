package io.ringstream.platform.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.config.StartupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TcpRpcTest {
  private static final long FOR_EVER_MILLIS = 600_000;

  private final List<TcpRpc> started = new ArrayList<>();
  private final List<NodeAddress> members = new ArrayList<>();

  record Echo(int number, byte[] bytes) implements RpcRequest<Echo> {}

  @AfterEach
  void stop() {
    started.forEach(TcpRpc::close);
  }

  @Test
  void requestsOfAnySizeArriveWholeAndInOrder() throws Exception {
    var arrived = new CopyOnWriteArrayList<Integer>();
    start("ours")
        .serve(
            Echo.class,
            echo -> {
              arrived.add(echo.number());
              return completedFuture(echo);
            });
    TcpRpc caller = start("ours");
    byte[] large = new byte[3 << 20];
    new Random(1).nextBytes(large);
    List<Echo> sent =
        IntStream.range(0, 200)
            .mapToObj(i -> new Echo(i, i % 100 == 7 ? large : new byte[i]))
            .toList();
    List<CompletableFuture<Echo>> replies =
        sent.stream().map(echo -> caller.call(0, echo, FOR_EVER_MILLIS)).toList();
    for (Echo echo : sent) {
      assertThat(replies.get(echo.number()).get(1, TimeUnit.MINUTES).bytes())
          .isEqualTo(echo.bytes());
    }
    assertThat(arrived).hasSize(200).isSorted();
  }

  @Test
  void aRefusalAndAPointerToTheLeaderCrossTheWire() {
    start("ours")
        .serve(
            Echo.class,
            echo ->
                failedFuture(
                    echo.number() == 0
                        ? new Refusal(Code.RING_BEHIND, "no room")
                        : RpcException.notLeader(5)));
    TcpRpc caller = start("ours");
    assertThat(((Refusal) failureOf(caller.call(0, echo(0), FOR_EVER_MILLIS))).code())
        .isEqualTo(Code.RING_BEHIND);
    assertThat(((RpcException) failureOf(caller.call(0, echo(1), FOR_EVER_MILLIS))).askInstead())
        .isEqualTo(5);
  }

  @Test
  void aReplyThatIsTooLargeFailsItsOwnCallAlone() throws Exception {
    var late = new CompletableFuture<Echo>();
    start("ours")
        .serve(
            Echo.class,
            echo ->
                echo.number() == 0
                    ? late
                    : completedFuture(new Echo(1, new byte[Frame.MAX_BODY_BYTES])));
    TcpRpc caller = start("ours");
    CompletableFuture<Echo> other = caller.call(0, echo(0), FOR_EVER_MILLIS);

    assertThat(failureOf(caller.call(0, echo(1), FOR_EVER_MILLIS)))
        .hasMessageContaining("too large");
    late.complete(echo(0));
    assertThat(other.get(1, TimeUnit.MINUTES).number()).isZero();
  }

  record Allowed() implements RpcRequest<RpcRequest.Done> {}

  @Test
  void aNodeThatHasWithdrawnEndsItsCallsAndDeclinesAllButOneKind() throws Exception {
    var arrived = new CompletableFuture<Boolean>();
    TcpRpc server = start("ours");
    server.serve(Allowed.class, _ -> completedFuture(RpcRequest.Done.DONE));
    server.serve(
        Echo.class,
        echo -> arrived.complete(true) ? new CompletableFuture<>() : completedFuture(echo));
    TcpRpc caller = start("ours");
    caller.serve(Echo.class, CompletableFuture::completedFuture);
    server.meet(members);
    CompletableFuture<Echo> stuck = caller.call(0, echo(0), FOR_EVER_MILLIS);
    arrived.get(1, TimeUnit.MINUTES);

    server.allowOnly(Allowed.class);

    assertThat(kindOf(stuck)).isEqualTo(RpcException.Kind.UNKNOWN);
    assertThat(kindOf(caller.call(0, echo(1), FOR_EVER_MILLIS)))
        .isEqualTo(RpcException.Kind.DECLINED);
    assertThat(kindOf(server.call(1, echo(2), FOR_EVER_MILLIS)))
        .isEqualTo(RpcException.Kind.DECLINED);
    caller.call(0, new Allowed(), FOR_EVER_MILLIS).get(1, TimeUnit.MINUTES);

    server.allowAll();

    assertThat(server.call(1, echo(3), FOR_EVER_MILLIS).get().number()).isEqualTo(3);
    assertThat(caller.call(0, echo(4), FOR_EVER_MILLIS).get().number()).isEqualTo(4);
  }

  @Test
  void aRequestWithoutAReplyIsInDoubtWhenTimeRunsOut() {
    TcpRpc server = start("ours");
    server.serve(Echo.class, _ -> new CompletableFuture<>());
    assertThat(kindOf(start("ours").call(0, echo(0), 100))).isEqualTo(RpcException.Kind.UNKNOWN);
    assertThat(kindOf(server.call(0, echo(0), 100))).isEqualTo(RpcException.Kind.UNKNOWN);
  }

  @Test
  void whenANodeDiesWhatItWasSentIsInDoubtAndWhatComesLaterIsDeclined() throws Exception {
    var arrived = new CompletableFuture<Echo>();
    TcpRpc server = start("ours");
    server.serve(
        Echo.class,
        echo -> {
          arrived.complete(echo);
          return new CompletableFuture<>();
        });
    TcpRpc caller = start("ours");
    CompletableFuture<Echo> reply = caller.call(0, echo(0), FOR_EVER_MILLIS);
    arrived.get(1, TimeUnit.MINUTES);
    started.remove(server);
    server.close();
    assertThat(kindOf(reply)).isEqualTo(RpcException.Kind.UNKNOWN);
    assertThat(kindOf(caller.call(0, echo(1), FOR_EVER_MILLIS)))
        .isEqualTo(RpcException.Kind.DECLINED);
  }

  @Test
  void aSilentNodeIsGivenUpLongBeforeTheRequestsOwnLimit() throws IOException {
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      members.add(new NodeAddress(0, "127.0.0.1", 0, silent.getLocalPort()));
      assertThat(kindOf(start("ours").call(0, echo(0), FOR_EVER_MILLIS)))
          .isEqualTo(RpcException.Kind.DECLINED);
    }
  }

  @Test
  void whatCannotGoStraightToANodeGoesThroughAnother() throws Exception {
    start("ours")
        .serve(
            Echo.class,
            echo ->
                echo.number() == 0
                    ? failedFuture(RpcException.notLeader(5))
                    : completedFuture(echo));
    start("ours");
    TcpRpc caller = start("ours");
    started.forEach(node -> node.identify(() -> 1, _ -> {}));
    caller.meet(List.of(new NodeAddress(0, "127.0.0.1", 0, 1)));
    byte[] large = new byte[3 << 20];
    new Random(1).nextBytes(large);

    long giveUpNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (((RpcException) failureOf(caller.call(0, echo(0), FOR_EVER_MILLIS))).askInstead() != 5) {
      assertThat(System.nanoTime() - giveUpNanos).as("a detour to be found").isNegative();
      Thread.sleep(10);
    }

    assertThat(caller.call(0, new Echo(1, large), FOR_EVER_MILLIS).get(1, TimeUnit.MINUTES).bytes())
        .isEqualTo(large);
  }

  @Test
  void aNameThatIsSlowToLookUpHoldsUpNoOtherNode() throws Exception {
    start("ours").serve(Echo.class, CompletableFuture::completedFuture);
    TcpRpc caller = start("ours");
    caller.meet(List.of(new NodeAddress(7, SlowNames.HOST, 0, 1)));
    CompletableFuture<Echo> stuck = caller.call(7, echo(0), FOR_EVER_MILLIS);
    try {
      SlowNames.ASKED.get(1, TimeUnit.MINUTES);

      assertThat(caller.call(0, echo(1), FOR_EVER_MILLIS).get(1, TimeUnit.MINUTES).number())
          .isOne();
    } finally {
      SlowNames.LET_GO.complete(null);
    }
    assertThat(kindOf(stuck)).isEqualTo(RpcException.Kind.DECLINED);
  }

  @Test
  void aNodeOfAnotherClusterIsNotServed() {
    start("ours").serve(Echo.class, CompletableFuture::completedFuture);
    assertThat(kindOf(start("theirs").call(0, echo(0), FOR_EVER_MILLIS)))
        .isEqualTo(RpcException.Kind.DECLINED);
  }

  @Test
  void norIsOneOfAnotherClusterWithTheSameName() {
    var told = new CopyOnWriteArrayList<List<Integer>>();
    for (int node = 0; node < 2; node++) {
      TcpRpc server = start("ours");
      server.identify(() -> 1, told::add);
      server.serve(Echo.class, CompletableFuture::completedFuture);
    }
    TcpRpc stranger = start("ours");
    stranger.identify(() -> 3, told::add);

    failureOf(stranger.call(0, echo(0), FOR_EVER_MILLIS));
    assertThat(told).isEmpty();
    failureOf(stranger.call(1, echo(0), FOR_EVER_MILLIS));
    assertThat(told).containsExactly(List.of(0, 1));
  }

  @Test
  void aNodeThatJoinsOneClusterIsNoLongerServedByAnother() throws Exception {
    var served = new CopyOnWriteArrayList<Integer>();
    TcpRpc server = start("ours");
    server.identify(() -> 1, _ -> {});
    server.serve(
        Echo.class,
        echo -> {
          served.add(echo.number());
          return completedFuture(echo);
        });
    TcpRpc empty = start("ours");
    empty.call(0, echo(1), FOR_EVER_MILLIS).get(1, TimeUnit.MINUTES);

    empty.identify(() -> 3, _ -> {});

    failureOf(empty.call(0, echo(2), FOR_EVER_MILLIS));
    assertThat(served).containsExactly(1);
  }

  @Test
  void aNodeIsNotCalledWhereItWasNorOnceItIsRemoved() throws Exception {
    start("ours").serve(Echo.class, CompletableFuture::completedFuture);
    TcpRpc caller = start("ours");
    caller.call(0, echo(1), FOR_EVER_MILLIS).get();

    caller.meet(List.of(new NodeAddress(0, "127.0.0.1", 0, members.getLast().peerPort())));
    assertThat(kindOf(caller.call(0, echo(2), FOR_EVER_MILLIS)))
        .isEqualTo(RpcException.Kind.DECLINED);

    caller.meet(members);
    caller.call(0, echo(3), FOR_EVER_MILLIS).get();
    caller.forget(List.of(0));
    assertThat(kindOf(caller.call(0, echo(4), FOR_EVER_MILLIS)))
        .isEqualTo(RpcException.Kind.DECLINED);
  }

  /** Starts the next node, which knows of all before it. */
  private TcpRpc start(String cluster) {
    for (int tries = 0; ; tries++) {
      int id = members.size();
      members.add(
          new NodeAddress(id, "127.0.0.1", 0, ThreadLocalRandom.current().nextInt(20_000, 32_000)));
      try {
        started.add(
            new TcpRpc(
                Configs.of(
                    cluster,
                    id,
                    List.copyOf(members),
                    Path.of("unused"),
                    Duration.ofMinutes(2),
                    Duration.ofHours(6)),
                null));
        return started.getLast();
      } catch (StartupException portTaken) {
        members.removeLast();
        if (tries == 20) {
          throw portTaken;
        }
      }
    }
  }

  private static Echo echo(int number) {
    return new Echo(number, new byte[0]);
  }

  private static RpcException.Kind kindOf(CompletableFuture<?> reply) {
    return ((RpcException) failureOf(reply)).kind();
  }

  private static Throwable failureOf(CompletableFuture<?> reply) {
    return assertThrows(ExecutionException.class, () -> reply.get(1, TimeUnit.MINUTES)).getCause();
  }
}
