package io.ringstream.ring.head;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.ringstream.forest.EntityLookup;
import io.ringstream.home.HomeRoutes;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.ring.protocol.RingMessages.ResolveNames;
import io.ringstream.ring.protocol.RingMessages.ResolvedNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Has the homes take turns at resolving the names of the head's questions, many at a time. In a
 * large cluster each name is on another node, and the requests for them would fill the head's core.
 */
final class QuestionDelegator implements NameResolver {
  private static final long TIMEOUT_MILLIS = 5_000;
  private static final int MIN_NAMES_PER_NODE = 16;
  private static final int MAX_NODES_PER_BATCH = 8;

  private final LoopRpc endpoint;
  private final RingEpochId ringEpoch;
  private final ForestGeneration generation;
  private final Map<Look, Batch> batches = new HashMap<>();
  private int turn;

  private record Batch(List<EntityLookup> names, CompletableFuture<List<EntityLookup>> resolved) {}

  QuestionDelegator(LoopRpc endpoint, ForestGeneration generation) {
    this.endpoint = endpoint;
    this.ringEpoch = generation.ringEpochId();
    this.generation = generation;
  }

  @Override
  public CompletableFuture<List<EntityLookup>> resolve(List<EntityLookup> names, Look look) {
    Batch batch = batches.computeIfAbsent(look, this::open);
    int from = batch.names().size();
    batch.names().addAll(names);
    return batch.resolved().thenApply(all -> all.subList(from, from + names.size()));
  }

  /** The head asks in bursts: at a read of the controller, and at the start or end of a round. */
  private Batch open(Look look) {
    endpoint.loop().execute(() -> send(look, requireNonNull(batches.remove(look))));
    return new Batch(new ArrayList<>(), new CompletableFuture<>());
  }

  private void send(Look look, Batch batch) {
    int share =
        Math.max(MIN_NAMES_PER_NODE, Math.ceilDiv(batch.names().size(), MAX_NODES_PER_BATCH));
    endpoint
        .loop()
        .when(
            Futures.all(
                Lists.partition(batch.names(), share).stream()
                    .map(some -> ask(look, some))
                    .toList()),
            replies ->
                batch
                    .resolved()
                    .complete(replies.stream().flatMap(reply -> reply.names().stream()).toList()),
            batch.resolved()::completeExceptionally);
  }

  private CompletableFuture<ResolvedNames> ask(Look look, List<EntityLookup> names) {
    int[] nodes = HomeRoutes.of(look.attempt(), generation).homes();
    turn = (turn + 1) % nodes.length;

    var request =
        new ResolveNames(
            ringEpoch,
            List.copyOf(names),
            look.retired(),
            look.watermark(),
            look.heldFor(),
            look.attempt());
    return endpoint.peers().call(nodes[turn], request, TIMEOUT_MILLIS + names.size());
  }
}
