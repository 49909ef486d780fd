package io.ringstream.shard;

import io.ringstream.api.Code;
import io.ringstream.api.Order;
import io.ringstream.api.Refusal;
import io.ringstream.link.Sheaf;
import io.ringstream.net.Loop;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Directive;
import io.ringstream.plan.Plan;
import io.ringstream.shard.ShardMessages.Export;
import io.ringstream.shard.ShardMessages.Exported;
import io.ringstream.store.Span;
import io.ringstream.store.StoredChunk;
import java.util.List;
import java.util.function.IntFunction;

/** Reads links for a backup: tagged and cut as they were at its watermark, muted ones too. */
record Exporter(Loop clock, Briefing briefing, IntFunction<ShardMachine> copies) {
  private static final int PAGE_LINKS = 131_072;

  Exported export(Export request) {
    Plan plan = briefing.atLeast(request.planVersion());
    requireNoLaterCut(request.watermark());
    ShardMachine copy = copies.apply(request.shard());
    var rules =
        new Rules(
            plan,
            request.shard(),
            plan.ordersInEffectAt(request.watermark()),
            copy.purgedThrough());
    var span = new Span(request.from(), request.to());
    List<StoredChunk> chunks = Feeder.read(copy.store(), span, PAGE_LINKS);
    requireNoLaterCut(request.watermark());
    var survivors = new Sheaf();
    long reached =
        rules.siftBriefly(
            clock,
            chunks,
            span,
            sifted -> sifted.rows().stream().forEach(row -> survivors.add(sifted.chunk(), row)));
    return new Exported(reached, survivors.finish());
  }

  private void requireNoLaterCut(long watermark) {
    Directive cut = briefing.plan().cutAfter(watermark).orElse(null);
    if (cut != null) {
      throw new Refusal(
          Code.CONFLICT,
          (cut.kind() == Order.Kind.CUT ? "The cut " : "A long series of orders, up to ")
              + cut.terms().id()
              + " has overtaken this backup: make it again.");
    }
  }
}
