package io.ringstream.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.forest.Anchoring;
import io.ringstream.forest.Binding;
import io.ringstream.forest.Bundle;
import io.ringstream.net.Endpoint;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.shard.ShardMessages.Consult;
import io.ringstream.shard.ShardMessages.Consulted;
import io.ringstream.shard.ShardMessages.Feed;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What all shards together have told a ring so far, as one shard's feed sees it. A sieve knows only
 * its own shard's links, so without this each shard would teach the ring the same habits again.
 *
 * <p>The sheets are on nodes with room for another stage. They are a cache: one that is slow, gone
 * or full only lets redundant links through.
 */
final class Atlas {
  private static final long PATIENCE_MILLIS = 1_000;

  /** Room for an entity for every five links. Where there are more, too few recur to matter. */
  private static final int BYTES_PER_LINK = 4;

  private static final byte[] NOTHING = {};

  private final Endpoint endpoint;
  private final Briefing briefing;
  private Binding binding = new Binding(List.of());

  /** What the bundles before added; the next consultation tells the sheets. */
  private @Nullable Anchoring previous;

  Atlas(Endpoint endpoint, Briefing briefing) {
    this.endpoint = endpoint;
    this.briefing = briefing;
  }

  /** All the bundles of earlier calls must be in that layout's ring by now. */
  CompletableFuture<Void> thin(Feed request, List<Bundle> bundles) {
    Plan plan = briefing.plan();
    List<Integer> nodes =
        plan.sheetHosts(request.layout()).stream().filter(briefing.ready()::contains).toList();
    if (nodes.isEmpty()) {
      return completedFuture(null);
    }
    binding = nodes.equals(binding.nodes()) ? binding : new Binding(nodes);
    long sheetBytes = BYTES_PER_LINK * request.to() * plan.shards().size() / nodes.size();
    var anchoring = new Anchoring(bundles);
    List<byte[]> questions = anchoring.questions(binding);
    List<byte[]> notes =
        previous == null ? Collections.nCopies(nodes.size(), NOTHING) : previous.notes(binding);
    previous = anchoring;
    List<CompletableFuture<byte[]>> answers =
        IntStream.range(0, nodes.size())
            .mapToObj(
                sheet ->
                    consult(
                        nodes.get(sheet),
                        new Consult(
                            request.layout(), sheetBytes, notes.get(sheet), questions.get(sheet))))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenRunAsync(
            () -> anchoring.thin(binding, answers.stream().map(CompletableFuture::join).toList()),
            endpoint.loop());
  }

  private CompletableFuture<byte[]> consult(int node, Consult request) {
    return endpoint
        .peers()
        .call(node, request, PATIENCE_MILLIS)
        .thenApply(Consulted::answer)
        .exceptionally(_ -> NOTHING);
  }
}
