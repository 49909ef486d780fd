package io.ringstream.shard.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.shard.protocol.SaveMessages.AwaitSaves;
import io.ringstream.shard.protocol.SaveMessages.ManySaved;
import io.ringstream.shard.protocol.SaveMessages.SaveMany;
import io.ringstream.shard.protocol.ShardMessages.AllSaved;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.SaveAll;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import io.ringstream.shard.write.AppendQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway's coalescer, and node 0 that serves it. A batch's number decides its fate there. */
class BatchCoalescerTest {
  private static final int SERVER = 0;
  private static final int SAVED = 0;
  private static final int REFUSED = 1;
  private static final int MISDIRECTED = 2;
  private static final int LATE = 3;
  private static final int BUG = 4;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc gateway = new ManualRpc();
  private final ManualRpc server = new ManualRpc();
  private final CompletableFuture<Saved> late = new CompletableFuture<>();
  private boolean hasThirdLevel = true;
  private final BatchCoalescer coalescer =
      new BatchCoalescer(new LoopRpc(gateway, loop), 0, () -> hasThirdLevel);

  @BeforeEach
  void serve() {
    new SharedSaves(new LoopRpc(server, loop), this::decide, 1).serve();
  }

  @Test
  void theBatchesOfOneTurnShareAMessageForEachNode() {
    coalescer.send(1, save(0, 100));
    coalescer.send(2, save(1, 100));
    coalescer.send(1, save(2, 10_000));
    loop.runFor(0);
    coalescer.send(1, save(3, 100));
    loop.runFor(0);

    assertThat(sizes(gateway)).containsExactly(2, 1, 1);
  }

  @Test
  void aLargeBatchGoesAlone() {
    coalescer.send(SERVER, save(0, 100_000));

    assertThat(gateway.waiting(Save.class)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachBatchOfAMessageLearnsItsOwnFate(boolean isThird) {
    hasThirdLevel = isThird;
    List<CompletableFuture<Saved>> replies =
        IntStream.of(SAVED, REFUSED, MISDIRECTED).mapToObj(this::send).toList();
    loop.runFor(0);

    if (isThird) {
      deliver(SaveMany.class, ManySaved.class);
    } else {
      deliver(SaveAll.class, AllSaved.class);
    }

    assertThat(replies.get(0)).isCompletedWithValue(new Saved(7));
    assertThat(replies.get(1).exceptionNow())
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Code.BACKPRESSURE));
    assertThat(replies.get(2).exceptionNow())
        .isInstanceOfSatisfying(
            RpcException.class, failure -> assertThat(failure.askInstead()).isEqualTo(2));
  }

  @Test
  void aLateBatchHoldsUpTheOthersOnlyBriefly() {
    CompletableFuture<Saved> slow = send(LATE);
    CompletableFuture<Saved> quick = send(SAVED);
    loop.runFor(0);
    deliver(SaveMany.class, ManySaved.class);

    loop.runFor(SharedSaves.PATIENCE_MILLIS);
    assertThat(quick).isCompletedWithValue(new Saved(7));
    deliver(AwaitSaves.class, ManySaved.class);
    loop.runFor(2_000);
    assertThat(slow).isNotDone();

    late.complete(new Saved(9));
    loop.runFor(0);
    assertThat(slow).isCompletedWithValue(new Saved(9));
  }

  @Test
  void aBatchThatHasArrivedIsInDoubtIfItsResultCannotBeFetched() {
    CompletableFuture<Saved> slow = send(LATE);
    send(SAVED);
    loop.runFor(0);
    deliver(SaveMany.class, ManySaved.class);
    loop.runFor(SharedSaves.PATIENCE_MILLIS);

    gateway.fail(AwaitSaves.class, RpcException.declined("out of reach"));
    loop.runFor(0);

    assertThat(slow.exceptionNow())
        .isInstanceOfSatisfying(
            RpcException.class, it -> assertThat(it.kind()).isEqualTo(RpcException.Kind.UNKNOWN));
  }

  @Test
  void aRelayJoinsTheBatchesOfItsRowByLeader() {
    server.ask(new SaveMany(List.of(save(0, 100), save(0, 100)), new int[] {5, 6}));
    loop.runFor(SharedSaves.GATHER_MILLIS - 1);
    server.ask(new SaveMany(List.of(save(0, 100), save(0, 100)), new int[] {5, SERVER}));
    loop.runFor(1);

    assertThat(sizes(server)).containsExactly(2, 1);
  }

  @Test
  void aFullRelaySendsTheGatewayToTheLeader() {
    int bytes = (int) SharedSaves.MAX_PASSING_BYTES;
    var reply = server.ask(new SaveMany(List.of(save(0, bytes)), new int[] {5}));
    loop.runFor(0);

    var fate = new CompletableFuture<Saved>();
    reply.resultNow().results().getFirst().tell(fate);
    assertThat(fate.exceptionNow())
        .isInstanceOfSatisfying(RpcException.class, it -> assertThat(it.askInstead()).isEqualTo(5));
  }

  @Test
  void aBrokenInvariantIsNotTakenForOneBatchsFailure() {
    server.ask(new SaveMany(List.of(save(BUG, 100)), new int[] {SERVER}));

    assertThatThrownBy(() -> loop.runFor(0)).hasMessage("a bug");
  }

  private CompletableFuture<Saved> send(int fate) {
    return coalescer.send(SERVER, save(fate, 100));
  }

  private <R, Q extends RpcRequest<R>> void deliver(Class<Q> type, Class<R> replyType) {
    server
        .ask(gateway.waiting(type).getFirst())
        .thenAccept(
            reply ->
                gateway.reply(
                    type, _ -> true, CborCodec.decode(CborCodec.encode(reply), replyType)));
    loop.runFor(0);
  }

  private CompletableFuture<Saved> decide(Save save) {
    return switch ((int) save.fragment().batch()) {
      case SAVED -> completedFuture(new Saved(7));
      case REFUSED -> failedFuture(AppendQueue.backpressure());
      case MISDIRECTED -> throw RpcException.notLeader(2);
      case LATE -> late;
      default -> throw new IllegalStateException("a bug");
    };
  }

  private static List<Integer> sizes(ManualRpc peers) {
    return peers.waiting(SaveMany.class).stream().map(many -> many.saves().size()).toList();
  }

  private static Save save(int batch, int bytes) {
    var fragment =
        new BatchFragment(batch, 0, true, null, List.of(new PackedChunk(new byte[bytes])));
    return new Save(0, new ClientKey("token", "client"), fragment, 3_000);
  }
}
