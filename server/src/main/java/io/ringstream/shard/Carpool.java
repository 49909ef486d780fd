package io.ringstream.shard;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Refusal;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Futures;
import io.ringstream.net.PeerFailure;
import io.ringstream.shard.ShardMessages.AllSaved;
import io.ringstream.shard.ShardMessages.Fate;
import io.ringstream.shard.ShardMessages.Save;
import io.ringstream.shard.ShardMessages.SaveAll;
import io.ringstream.shard.ShardMessages.Saved;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Takes batches to one shard, and lets small ones share a message. A message costs both nodes more
 * than such a batch does, and the shard writes its log only so often anyway. After a quiet spell a
 * batch leaves at once. One loop uses it.
 */
final class Carpool {
  private static final long GATHER_MILLIS = 40;
  private static final long SMALL_BYTES = 4 * 1024;
  private static final int SEATS = 64;

  private final Endpoint endpoint;
  private List<Passenger> waiting = new ArrayList<>();
  private int destination = PeerFailure.NOBODY;
  private long leftMillis = Long.MIN_VALUE / 2;

  private record Passenger(Save save, CompletableFuture<Saved> reply) {}

  Carpool(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  CompletableFuture<Saved> send(int node, Save save) {
    if (save.piece().bytes() > SMALL_BYTES) {
      return endpoint.peers().call(node, save, save.patienceMillis());
    }
    if (node != destination || waiting.size() == SEATS) {
      leave(waiting);
      destination = node;
    }
    if (waiting.isEmpty()) {
      List<Passenger> party = waiting;
      endpoint
          .loop()
          .after(
              Math.max(0, leftMillis + GATHER_MILLIS - endpoint.loop().nowMillis()),
              () -> leave(party));
    }
    waiting.add(new Passenger(save, new CompletableFuture<>()));
    return waiting.getLast().reply();
  }

  /** Unless that party has left already. */
  @SuppressWarnings("ReferenceEquality")
  private void leave(List<Passenger> party) {
    if (party != waiting || party.isEmpty()) {
      return;
    }
    waiting = new ArrayList<>();
    leftMillis = endpoint.loop().nowMillis();
    List<Save> saves = party.stream().map(Passenger::save).toList();
    long patienceMillis = saves.stream().mapToLong(Save::patienceMillis).max().orElseThrow();
    endpoint
        .loop()
        .when(
            endpoint.peers().call(destination, new SaveAll(saves), patienceMillis),
            all -> {
              for (int i = 0; i < party.size(); i++) {
                all.fates().get(i).tell(party.get(i).reply());
              }
            },
            failure ->
                party.forEach(passenger -> passenger.reply().completeExceptionally(failure)));
  }

  /**
   * The other end: has each batch saved as if it had come alone, and replies when all are through.
   */
  static CompletableFuture<AllSaved> arrive(
      SaveAll all, Function<Save, CompletableFuture<Saved>> save) {
    List<CompletableFuture<Fate>> fates =
        all.saves().stream().map(one -> attempt(one, save).handle(Fate::of)).toList();
    return Futures.all(fates).thenApply(AllSaved::new);
  }

  /** A refusal concerns one batch only. A broken invariant must reach the loop, and stop it. */
  private static CompletableFuture<Saved> attempt(
      Save one, Function<Save, CompletableFuture<Saved>> save) {
    try {
      return save.apply(one);
    } catch (Refusal | PeerFailure refused) {
      return failedFuture(refused);
    }
  }
}
