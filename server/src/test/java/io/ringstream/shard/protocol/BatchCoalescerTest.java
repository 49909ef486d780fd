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
import io.ringstream.shard.protocol.ShardMessages.AllSaved;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.SaveAll;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import io.ringstream.shard.write.AppendQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchCoalescerTest {
  private static final int LEADER = 1;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private final BatchCoalescer coalescer = new BatchCoalescer(new LoopRpc(peers, loop));

  @Test
  void afterAQuietSpellABatchLeavesAtOnceAndThoseBehindItLeaveTogether() {
    coalescer.send(LEADER, save(0, 100));
    loop.runFor(0);
    assertThat(parties()).containsExactly(1);

    coalescer.send(LEADER, save(1, 100));
    loop.runFor(1);
    coalescer.send(LEADER, save(2, 100));
    loop.runFor(100);
    assertThat(parties()).containsExactly(1, 2);
  }

  @Test
  void aLargeBatchGoesAlone() {
    coalescer.send(LEADER, save(0, 100_000));

    assertThat(peers.waiting(Save.class)).hasSize(1);
  }

  @Test
  void batchesForAnotherNodeDoNotShareTheMessage() {
    coalescer.send(LEADER, save(0, 100));
    coalescer.send(LEADER + 1, save(1, 100));
    loop.runFor(100);

    assertThat(parties()).containsExactly(1, 1);
  }

  @Test
  void eachBatchOfAPartyLearnsItsOwnFate() {
    List<CompletableFuture<Saved>> replies =
        IntStream.range(0, 3).mapToObj(i -> coalescer.send(LEADER, save(i, 100))).toList();
    loop.runFor(0);

    CompletableFuture<AllSaved> all =
        BatchCoalescer.arrive(peers.waiting(SaveAll.class).getFirst(), BatchCoalescerTest::decide);
    peers.reply(
        SaveAll.class, _ -> true, CborCodec.decode(CborCodec.encode(all.join()), AllSaved.class));
    loop.runFor(0);

    assertThat(replies.get(0)).isCompletedWithValue(new Saved(7));
    assertThat(replies.get(1).exceptionNow())
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Code.BACKPRESSURE));
    assertThat(replies.get(2).exceptionNow())
        .isInstanceOfSatisfying(
            RpcException.class, failure -> assertThat(failure.askInstead()).isEqualTo(2));
  }

  @Test
  void aBrokenInvariantIsNotTakenForOneBatchsFailure() {
    var bug = new IllegalStateException();
    var all = new SaveAll(List.of(save(0, 100)));

    assertThatThrownBy(
            () ->
                BatchCoalescer.arrive(
                    all,
                    _ -> {
                      throw bug;
                    }))
        .isSameAs(bug);
  }

  private static CompletableFuture<Saved> decide(Save save) {
    return switch ((int) save.fragment().batch()) {
      case 0 -> completedFuture(new Saved(7));
      case 1 -> failedFuture(AppendQueue.backpressure());
      default -> throw RpcException.notLeader(2);
    };
  }

  private List<Integer> parties() {
    return peers.waiting(SaveAll.class).stream().map(all -> all.saves().size()).toList();
  }

  private static Save save(int batch, int bytes) {
    var fragment =
        new BatchFragment(batch, 0, true, null, List.of(new PackedChunk(new byte[bytes])));
    return new Save(0, new ClientKey("token", "client"), fragment, 3_000);
  }
}
