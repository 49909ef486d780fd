package io.ringstream.home;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.home.HomeMessages.DeliverLetters;
import io.ringstream.home.HomeMessages.Letter;
import io.ringstream.home.HomeMessages.LetterReplies;
import io.ringstream.home.HomeMessages.NameStates;
import io.ringstream.home.HomeMessages.RelayLetters;
import io.ringstream.home.HomeMessages.RoundStep;
import io.ringstream.metadata.HomeAssignment;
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
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** 64 nodes with two windows each, whose homes echo the claims. */
class HomeRelayTest {
  private static final int NODES = 64;
  private static final int VICTIM = 27;
  private static final RoundStep STEP = new RoundStep(new RingEpochId(1, 1), 0, 0, true);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Node> nodes = IntStream.range(0, NODES).mapToObj(Node::new).toList();
  private final HomeGrid grid =
      new HomeGrid(
          new HomeAssignment(
              IntStream.range(0, NODES).mapToObj(node -> new HomeAssignment.Host(node, 1)).toList(),
              List.of(),
              1_000,
              500));
  private final List<Integer> feeders = IntStream.range(0, 2 * NODES).mapToObj(i -> i / 2).toList();
  private final Map<Integer, GridRoute> routes = grid.routes(0, false, feeders);
  private final CompletableFuture<Done> victimAnswers = new CompletableFuture<>();

  @Test
  void aNodeSendsFourteenRequestsAndEveryWindowGetsItsOwnReplies() {
    victimAnswers.complete(Done.DONE);
    List<CompletableFuture<LetterReplies>> replies = send(feeders.size());

    for (int window = 0; window < feeders.size(); window++) {
      for (int home = 0; home < NODES; home++) {
        assertThat(replies.get(window).resultNow().states().get(home).states())
            .containsExactly(window, home);
      }
    }
    assertThat(nodes).allMatch(node -> node.requests == 14);
  }

  @Test
  void aWindowThatNeverComesOnlyDelaysTheOthers() {
    victimAnswers.complete(Done.DONE);
    List<CompletableFuture<LetterReplies>> replies = send(feeders.size() - 1);
    assertThat(replies.getLast()).isNotDone();

    loop.runFor(1_000);

    assertThat(replies).noneMatch(reply -> reply.resultNow().failed());
  }

  @Test
  void aHomeThatFailsIsBlamedAndNotItsRelay() {
    victimAnswers.completeExceptionally(RpcException.unknown("lost"));

    assertThat(send(feeders.size()))
        .map(CompletableFuture::resultNow)
        .containsOnly(LetterReplies.failedAt(VICTIM));
  }

  @Test
  void aHomeThatIsLateIsBlamedAndNotItsRelay() {
    List<CompletableFuture<LetterReplies>> replies = send(feeders.size());
    loop.runFor(700);
    victimAnswers.complete(Done.DONE);
    loop.runFor(0);

    assertThat(replies)
        .map(CompletableFuture::resultNow)
        .allMatch(reply -> reply.lastNode() == VICTIM && reply.lateMillis() == 700);
  }

  private List<CompletableFuture<LetterReplies>> send(int windows) {
    List<CompletableFuture<LetterReplies>> replies =
        IntStream.range(0, windows).mapToObj(this::sendWindow).toList();
    loop.runFor(0);
    return replies;
  }

  private CompletableFuture<LetterReplies> sendWindow(int window) {
    List<Letter> letters =
        IntStream.range(0, NODES).mapToObj(home -> letter(window, home)).toList();
    int feeder = feeders.get(window);
    return nodes.get(feeder).sender.send(grid, routes.get(feeder), STEP, letters);
  }

  private static Letter letter(int window, int home) {
    byte[] claims = {(byte) window, (byte) home};
    return new Letter(home, new ClaimNames(STEP.ringEpoch(), 0, 0, claims), null);
  }

  private final class Node implements Rpc {
    final HomeRelay sender = new HomeRelay(new LoopRpc(this, loop));
    final HomeRelay relay = new HomeRelay(new LoopRpc(this, loop));
    final int id;
    int requests;

    Node(int id) {
      this.id = id;
    }

    @Override
    public int self() {
      return id;
    }

    @Override
    @SuppressWarnings("unchecked") // Both requests have the same reply.
    public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
      requests += node == id ? 0 : 1;
      return (CompletableFuture<R>)
          (request instanceof RelayLetters letters
              ? nodes.get(node).relay.relay(letters)
              : echo(node, (DeliverLetters) request));
    }

    @Override
    public <R, Q extends RpcRequest<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}

    @Override
    public void meet(Collection<NodeAddress> members) {}

    private CompletableFuture<LetterReplies> echo(int home, DeliverLetters request) {
      assertThat(request.letters()).allMatch(letter -> letter.home() == home);
      var replies =
          LetterReplies.of(
              request.letters().stream()
                  .map(letter -> new NameStates(letter.claim().claims(), null))
                  .toList());
      return home == VICTIM
          ? victimAnswers.thenApply(_ -> replies)
          : CompletableFuture.completedFuture(replies);
    }
  }
}
