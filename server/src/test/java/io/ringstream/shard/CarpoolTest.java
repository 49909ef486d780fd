package io.ringstream.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.fair.Sender;
import io.ringstream.link.PackedChunk;
import io.ringstream.net.Endpoint;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Wire;
import io.ringstream.shard.ShardMessages.AllSaved;
import io.ringstream.shard.ShardMessages.Save;
import io.ringstream.shard.ShardMessages.SaveAll;
import io.ringstream.shard.ShardMessages.Saved;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CarpoolTest {
  private static final int LEADER = 1;

  private final ManualLoop loop = new ManualLoop();
  private final ManualPeers peers = new ManualPeers();
  private final Carpool carpool = new Carpool(new Endpoint(peers, loop));

  @Test
  void afterAQuietSpellABatchLeavesAtOnceAndThoseBehindItLeaveTogether() {
    carpool.send(LEADER, save(0, 100));
    loop.runFor(0);
    assertThat(parties()).containsExactly(1);

    carpool.send(LEADER, save(1, 100));
    loop.runFor(1);
    carpool.send(LEADER, save(2, 100));
    loop.runFor(100);
    assertThat(parties()).containsExactly(1, 2);
  }

  @Test
  void aLargeBatchGoesAlone() {
    carpool.send(LEADER, save(0, 100_000));

    assertThat(peers.waiting(Save.class)).hasSize(1);
  }

  @Test
  void batchesForAnotherNodeDoNotShareTheMessage() {
    carpool.send(LEADER, save(0, 100));
    carpool.send(LEADER + 1, save(1, 100));
    loop.runFor(100);

    assertThat(parties()).containsExactly(1, 1);
  }

  @Test
  void eachBatchOfAPartyLearnsItsOwnFate() {
    List<CompletableFuture<Saved>> replies =
        IntStream.range(0, 3).mapToObj(i -> carpool.send(LEADER, save(i, 100))).toList();
    loop.runFor(0);

    CompletableFuture<AllSaved> all =
        Carpool.arrive(peers.waiting(SaveAll.class).getFirst(), CarpoolTest::decide);
    peers.reply(SaveAll.class, _ -> true, Wire.decode(Wire.encode(all.join()), AllSaved.class));
    loop.runFor(0);

    assertThat(replies.get(0)).isCompletedWithValue(new Saved(7));
    assertThat(replies.get(1).exceptionNow())
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Code.BACKPRESSURE));
    assertThat(replies.get(2).exceptionNow())
        .isInstanceOfSatisfying(
            PeerFailure.class, failure -> assertThat(failure.askInstead()).isEqualTo(2));
  }

  @Test
  void aBrokenInvariantIsNotTakenForOneBatchsFailure() {
    var bug = new IllegalStateException();
    var all = new SaveAll(List.of(save(0, 100)));

    assertThatThrownBy(
            () ->
                Carpool.arrive(
                    all,
                    _ -> {
                      throw bug;
                    }))
        .isSameAs(bug);
  }

  private static CompletableFuture<Saved> decide(Save save) {
    return switch ((int) save.piece().batch()) {
      case 0 -> completedFuture(new Saved(7));
      case 1 -> failedFuture(Lobby.backpressure());
      default -> throw PeerFailure.notLeader(2);
    };
  }

  private List<Integer> parties() {
    return peers.waiting(SaveAll.class).stream().map(all -> all.saves().size()).toList();
  }

  private static Save save(int batch, int bytes) {
    var piece = new Piece(batch, 0, true, null, List.of(new PackedChunk(new byte[bytes])));
    return new Save(0, new Sender("token", "client"), piece, 3_000);
  }
}
