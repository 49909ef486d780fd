package io.ringstream.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.forest.Anchoring;
import io.ringstream.forest.Binding;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Futures;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Plan;
import io.ringstream.shard.ShardMessages.Consult;
import io.ringstream.shard.ShardMessages.Consulted;
import io.ringstream.shard.ShardMessages.Feed;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What all shards together have told a ring so far, as one shard's feed sees it. A sieve knows only
 * its own shard's links, so without this each shard would teach the ring the same habits again.
 *
 * <p>Only long runs are worth the messages: those of a cut, and those that pile up when a head
 * falls behind.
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
  private final LongSupplier storedLinks;
  private final int runLabels;
  private Binding lastBinding = new Binding(List.of());

  private @Nullable Told last;

  /** What some links add to the atlas, once that layout's ring has them. */
  private record Told(Anchoring anchoring, LayoutId layout, long reached) {
    /** A head asks from a position only once all before it is in its ring. */
    boolean isTrueBy(Feed request) {
      return layout.equals(request.layout()) && reached <= request.from();
    }
  }

  /** {@code storedLinks} are those of this shard, by which the sheets are sized. */
  Atlas(Endpoint endpoint, Briefing briefing, LongSupplier storedLinks, int runLabels) {
    this.runLabels = runLabels;
    this.storedLinks = storedLinks;
    this.endpoint = endpoint;
    this.briefing = briefing;
  }

  /** Thins the stretches that answer the request, and tells the sheets of the ones before. */
  CompletableFuture<Void> thin(Feed request, List<Stretch> run) {
    if (!request.viaAtlas() || Stretch.labels(run) < runLabels / 16) {
      return completedFuture(null);
    }
    Plan plan = briefing.plan();
    List<Integer> nodes =
        plan.sheetHosts(request.layout()).stream().filter(briefing.ready()::contains).toList();
    if (nodes.isEmpty()) {
      return completedFuture(null);
    }
    Binding binding = nodes.equals(lastBinding.nodes()) ? lastBinding : new Binding(nodes);
    lastBinding = binding;
    long sheetBytes =
        BYTES_PER_LINK * storedLinks.getAsLong() * plan.shards().size() / nodes.size();
    var anchoring = new Anchoring(run.stream().map(Stretch::bundle).toList());
    List<byte[]> questions = anchoring.questions(binding);
    List<byte[]> notes =
        last != null && last.isTrueBy(request)
            ? last.anchoring().notes(binding)
            : Collections.nCopies(nodes.size(), NOTHING);
    last = null;
    List<CompletableFuture<byte[]>> answers =
        IntStream.range(0, nodes.size())
            .mapToObj(
                sheet ->
                    consult(
                        nodes.get(sheet),
                        new Consult(
                            request.layout(), sheetBytes, notes.get(sheet), questions.get(sheet))))
            .toList();
    return Futures.all(answers)
        .thenAcceptAsync(
            all -> {
              anchoring.thin(binding, all);
              last = new Told(anchoring, request.layout(), run.getLast().reached());
            },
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
