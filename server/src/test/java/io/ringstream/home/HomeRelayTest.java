package io.ringstream.home;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.home.HomeMessages.CarriedReplies;
import io.ringstream.home.HomeMessages.CarryLetters;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.home.HomeMessages.DeliverLetters;
import io.ringstream.home.HomeMessages.Leg;
import io.ringstream.home.HomeMessages.Letter;
import io.ringstream.home.HomeMessages.LetterReplies;
import io.ringstream.home.HomeMessages.NameStates;
import io.ringstream.home.HomeMessages.RelayLetters;
import io.ringstream.home.HomeMessages.RoundStep;
import io.ringstream.home.HomeMessages.Stop;
import io.ringstream.home.RoundRouter.Way;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** 64 nodes with two windows each, whose homes echo the claims. */
class HomeRelayTest {
  private static final int NODES = 64;
  private static final int VICTIM = 27;
  private static final RoundStep STEP = new RoundStep(new RingEpochId(1, 1), 0, 0, true, null);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Node> nodes = IntStream.range(0, NODES).mapToObj(Node::new).toList();
  private final HomeGrid grid =
      new HomeGrid(new HomeRoutes(IntStream.range(0, NODES).toArray(), new int[0]));
  private final List<Integer> feeders = IntStream.range(0, 2 * NODES).mapToObj(i -> i / 2).toList();
  private RoundRouter.Steps steps = new RoundRouter.Steps(2, true, false);
  private final RoundRouter router = new RoundRouter(grid);
  private final CompletableFuture<Done> victimAnswers = new CompletableFuture<>();

  @ParameterizedTest
  @EnumSource
  void everyWindowGetsItsOwnReplies(Way way) {
    victimAnswers.complete(Done.DONE);
    List<CompletableFuture<LetterReplies>> replies = send(way, feeders.size());

    for (int window = 0; window < feeders.size(); window++) {
      for (int home = 0; home < NODES; home++) {
        assertThat(replies.get(window).resultNow().states().get(home).states())
            .containsExactly(window, home);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"GRID_WITHOUT_PLAN", "GRID"})
  void onTheGridANodeSendsFourteenRequests(Way way) {
    send(way, feeders.size());

    assertThat(nodes).allMatch(node -> node.requests == 14);
  }

  @Test
  void throughHubsAllNodesTogetherSendAFifthOfThat() {
    send(Way.HUBS, feeders.size());

    assertThat(nodes.stream().mapToInt(node -> node.requests).sum()).isEqualTo(56 + 64 + 56);
    assertThat(nodes).filteredOn(node -> node.requests == 1).hasSize(48);
  }

  @ParameterizedTest
  @CsvSource({"true, 64", "false, 0"})
  void aHomeHearsOfEmptyClaimsOnlyIfItIsToCountThem(boolean countsClaims, int deliveries) {
    steps = new RoundRouter.Steps(2, countsClaims, false);
    GridRoute route =
        router.route(0, Way.HUBS, steps, List.of(0), _ -> false).getFirst().routes().get(0);
    List<Letter> empty = nodes.stream().map(node -> new Letter(node.id, null, null)).toList();

    nodes.getFirst().sender.send(grid, route, STEP, empty);

    assertThat(nodes.stream().mapToInt(node -> node.deliveries).sum()).isEqualTo(deliveries);
  }

  /** Version 0.3.1 would refuse the field. */
  @Test
  void withoutAPlanNoReplyNamesItsLastSender() {
    victimAnswers.complete(Done.DONE);

    assertThat(send(Way.GRID_WITHOUT_PLAN, feeders.size()))
        .allMatch(reply -> reply.resultNow().lastSender() == null);
  }

  @Test
  void oneLongPauseMakesNoLaggardButSteadyDelaysDo() {
    router.roundEnded(List.of(new Straggler(24, 5_000)), 5_100);
    assertThat(router.laggard(_ -> true)).isEmpty();

    for (int round = 0; round < 50; round++) {
      router.roundEnded(List.of(new Straggler(25, 30), new Straggler(round % 20, 30)), 100);
    }

    assertThat(router.laggard(_ -> true)).contains(25);
    assertThat(router.laggard(node -> node != 25)).isEmpty();
  }

  @Test
  void aNodeThatHeldRoundsUpIsNoHub() {
    router.roundEnded(List.of(new Straggler(24, 30), new Straggler(25, 1)), 100);

    for (int round = 0; round < 8; round++) {
      for (RoundRouter.Row row :
          router.route(round, Way.HUBS, steps, feeders, node -> node == 26)) {
        RoundPlan.Hubs hubs = row.routes().get(row.leader()).plan().hubs();
        assertThat(hubs.sending()).isNotIn(24, 25, 26);
        assertThat(hubs.receiving()).doesNotContain(24, 25, 26);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"GRID", "HUBS"})
  void aWindowThatComesLateIsNamed(Way way) {
    victimAnswers.complete(Done.DONE);
    List<CompletableFuture<LetterReplies>> replies = send(way, feeders.size() - 2);
    loop.runFor(40);
    sendWindow(way, feeders.size() - 2);
    sendWindow(way, feeders.size() - 1);
    loop.runFor(0);

    assertThat(replies.getLast().resultNow().sender()).isEqualTo(new Straggler(NODES - 1, 40));
  }

  @ParameterizedTest
  @EnumSource
  void aWindowThatNeverComesOnlyDelaysTheOthers(Way way) {
    victimAnswers.complete(Done.DONE);
    List<CompletableFuture<LetterReplies>> replies = send(way, feeders.size() - 1);
    assertThat(replies.getLast()).isNotDone();

    loop.runFor(1_000);

    assertThat(replies).noneMatch(reply -> reply.resultNow().failed());
  }

  @ParameterizedTest
  @EnumSource
  void aHomeThatFailsIsBlamedAndNotItsRelay(Way way) {
    victimAnswers.completeExceptionally(RpcException.unknown("lost"));

    assertThat(send(way, feeders.size()))
        .map(CompletableFuture::resultNow)
        .containsOnly(LetterReplies.failedAt(VICTIM));
  }

  @ParameterizedTest
  @EnumSource
  void aHomeThatIsLateIsBlamedAndNotItsRelay(Way way) {
    List<CompletableFuture<LetterReplies>> replies = send(way, feeders.size());
    loop.runFor(700);
    victimAnswers.complete(Done.DONE);
    loop.runFor(0);

    assertThat(replies)
        .map(CompletableFuture::resultNow)
        .allMatch(reply -> reply.lastNode() == VICTIM && reply.lateMillis() == 700);
  }

  private List<CompletableFuture<LetterReplies>> send(Way way, int windows) {
    List<CompletableFuture<LetterReplies>> replies =
        IntStream.range(0, windows).mapToObj(window -> sendWindow(way, window)).toList();
    loop.runFor(0);
    return replies;
  }

  private CompletableFuture<LetterReplies> sendWindow(Way way, int window) {
    List<Letter> letters =
        IntStream.range(0, NODES).mapToObj(home -> letter(window, home)).toList();
    int feeder = feeders.get(window);
    GridRoute route =
        router.route(0, way, steps, feeders, _ -> false).stream()
            .flatMap(row -> Stream.ofNullable(row.routes().get(feeder)))
            .collect(onlyElement());
    return nodes.get(feeder).sender.send(grid, route, STEP, letters);
  }

  private static Letter letter(int window, int home) {
    byte[] claims = {(byte) window, (byte) home};
    return new Letter(home, new ClaimNames(STEP.ringEpoch(), 0, 0, claims, null), null);
  }

  private final class Node implements Rpc {
    final HomeRelay sender = new HomeRelay(new LoopRpc(this, loop));
    final HomeRelay relay = new HomeRelay(new LoopRpc(this, loop));
    final int id;
    int requests;
    int deliveries;

    Node(int id) {
      this.id = id;
    }

    @Override
    public int self() {
      return id;
    }

    @Override
    @SuppressWarnings("unchecked") // Each case has the reply of its request.
    public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
      requests += node == id ? 0 : 1;
      return (CompletableFuture<R>)
          switch (request) {
            case RelayLetters letters -> nodes.get(node).relay.relay(letters);
            case CarryLetters(Leg leg, byte[] packed) -> {
              List<Letter> letters = LetterCodec.decodeLetters(STEP, packed);
              yield (leg.to() == Stop.HOME
                      ? echo(node, letters)
                      : nodes.get(node).relay.relay(leg, letters))
                  .thenApply(replies -> new CarriedReplies(LetterCodec.encode(replies)));
            }
            default -> echo(node, ((DeliverLetters) request).letters());
          };
    }

    @Override
    public <R, Q extends RpcRequest<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}

    @Override
    public void meet(Collection<NodeAddress> members) {}

    private CompletableFuture<LetterReplies> echo(int home, List<Letter> letters) {
      nodes.get(home).deliveries++;
      assertThat(letters).allMatch(letter -> letter.home() == home);
      var replies =
          LetterReplies.of(
              letters.stream()
                  .map(
                      letter ->
                          letter.hasNothing()
                              ? NameStates.NONE
                              : new NameStates(letter.claim().claims(), null))
                  .toList());
      return home == VICTIM
          ? victimAnswers.thenApply(_ -> replies)
          : CompletableFuture.completedFuture(replies);
    }
  }
}
