package io.ringstream.shard;

import io.ringstream.api.Link;
import io.ringstream.forest.Address;
import io.ringstream.forest.Bundler;
import io.ringstream.forest.ForestLimits;
import io.ringstream.link.Chunk;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Generation;
import io.ringstream.plan.OrderCounts;
import io.ringstream.plan.Plan;
import io.ringstream.shard.ShardMessages.Borrow;
import io.ringstream.shard.ShardMessages.Export;
import io.ringstream.shard.ShardMessages.Feed;
import io.ringstream.shard.ShardMessages.Fetch;
import io.ringstream.shard.ShardMessages.Fetched;
import io.ringstream.shard.ShardMessages.Lent;
import io.ringstream.shard.ShardMessages.Survey;
import io.ringstream.shard.ShardMessages.Surveyed;
import io.ringstream.store.LinkStore;
import io.ringstream.store.MissingLinks;
import io.ringstream.store.Span;
import io.ringstream.store.StoredChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;

/**
 * Reads stored links for the ring, for questions and for other copies. It relies on no state
 * between requests, so any copy of a shard can go on where another stopped.
 */
final class Feeder {
  private static final int LEND_LINKS = 200_000;

  private static final ThreadLocal<Bundler> BUNDLER =
      ThreadLocal.withInitial(() -> new Bundler(Feed.MAX_LINKS + Chunk.MAX_LINKS));

  private final Briefing briefing;
  private final Loop clock;
  private final int feedLabels;
  private final IntFunction<ShardMachine> copies;
  private final Map<RulesKey, Rules> rulesCache = new ConcurrentHashMap<>();

  private record RulesKey(long planVersion, int shard, int ordersThrough, int purgedThrough) {}

  /**
   * Live feeds and questions have the feed loop; whatever goes through history has the scan loop.
   */
  Feeder(
      Endpoint feed,
      Endpoint scan,
      Briefing briefing,
      IntFunction<ShardMachine> copies,
      ForestLimits limits) {
    this.feedLabels = limits.feedLabels();
    this.clock = feed.loop();
    this.briefing = briefing;
    this.copies = copies;
    feed.peers().serve(Feed.class, new RingFeed(feed, scan, briefing, this::stretch, limits)::feed);
    feed.answerReadOnly(Fetch.class, this::fetch);
    scan.answer(Borrow.class, this::lend);
    scan.answerReadOnly(Export.class, new Exporter(scan.loop(), briefing, copies)::export);
    scan.serveReadOnly(Survey.class, request -> survey(scan.loop(), request));
    briefing.watch(feed.loop(), _ -> rulesCache.clear());
  }

  static List<StoredChunk> read(LinkStore store, Span span, int maxLinks) {
    try {
      return store.read(span, maxLinks);
    } catch (MissingLinks missing) {
      throw PeerFailure.declined(String.valueOf(missing.getMessage()));
    }
  }

  private Stretch stretch(Feed request) {
    long generation = request.layout().generation();
    Plan plan = briefing.inEpoch(request.shard(), request.epoch());
    ShardMachine copy = copies.apply(request.shard());
    Rules rules = rules(plan, request.shard(), generation(plan, generation).ordersThrough(), copy);
    // Addresses in a bundle are counted from its first, in 31 bits.
    var span = new Span(request.from(), Math.min(request.to(), request.from() + Integer.MAX_VALUE));
    List<StoredChunk> chunks =
        read(
            copy.store(),
            span,
            Math.min(Feed.MAX_LINKS, Math.min(feedLabels, request.maxLabels()) / 2));
    // A later cut is purged only after this generation has left the plan; so it was not, just now.
    generation(briefing.plan(), generation);
    Bundler bundler =
        BUNDLER
            .get()
            .begin(
                plan.key(),
                Address.of(request.shard(), span.from()),
                chunks.stream().mapToInt(StoredChunk::links).sum());
    var links = new LongAdder();
    var counts = new ArrayList<OrderCounts>();
    long reached =
        rules.siftBriefly(
            clock,
            chunks,
            span,
            sifted -> {
              bundler.add(sifted.chunk(), rules.unmuted(sifted), sifted.positions());
              links.add(sifted.rows().cardinality());
              counts.add(sifted.counts());
            });
    return new Stretch(reached, links.sum(), OrderCounts.sum(counts), bundler.bundle().copy());
  }

  private Fetched fetch(Fetch request) {
    Plan plan = briefing.atLeast(request.planVersion());
    ShardMachine copy = copies.apply(request.shard());
    int ordersThrough = plan.ordersInEffectAt(request.watermark());
    Rules rules = rules(plan, request.shard(), ordersThrough, copy);
    var links = new ArrayList<Link>();
    Rules.Sifted sifted = null;
    for (long position : request.positions()) {
      if (sifted == null || Arrays.binarySearch(sifted.positions(), position) < 0) {
        StoredChunk stored = read(copy.store(), new Span(position, position + 1), 1).getFirst();
        sifted = stored.links() == 0 ? null : rules.sift(stored, stored.span());
      }
      int row = sifted == null ? -1 : Arrays.binarySearch(sifted.positions(), position);
      if (sifted == null || row < 0) {
        throw PeerFailure.declined("a later cut has purged that link");
      }
      Link link = sifted.chunk().link(row);
      links.add(
          request.whole() ? link : new Link(link.src(), link.dst(), link.time(), "", List.of()));
    }
    return new Fetched(links);
  }

  private CompletableFuture<Surveyed> survey(Loop loop, Survey request) {
    Plan plan = briefing.atLeast(request.planVersion());
    ShardMachine copy = copies.apply(request.shard());
    Rules rules = rules(plan, request.shard(), plan.ordersInEffectAt(request.watermark()), copy);
    var surveyor = new Surveyor(request);
    return new Sampler(loop, copy.store(), rules, request.to(), request.budgetMillis())
        .feed(surveyor::count)
        .thenApply(
            seen -> {
              if (briefing.plan().cutAfter(request.watermark()).isPresent()) {
                throw PeerFailure.declined("a cut has taken effect meanwhile");
              }
              return surveyor.result(seen);
            });
  }

  private Lent lend(Borrow request) {
    briefing.inEpoch(request.shard(), request.epoch());
    ShardMachine copy = copies.apply(request.shard());
    int purgedThrough = copy.purgedThrough();
    List<StoredChunk> chunks =
        read(copy.store(), new Span(request.from(), request.to()), LEND_LINKS);
    return new Lent(chunks, briefing.plan().version(), purgedThrough);
  }

  private Rules rules(Plan plan, int shard, int ordersThrough, ShardMachine copy) {
    return rulesCache.computeIfAbsent(
        new RulesKey(plan.version(), shard, ordersThrough, copy.purgedThrough()),
        key -> new Rules(plan, shard, ordersThrough, key.purgedThrough()));
  }

  private static Generation generation(Plan plan, long id) {
    return plan.generation(id)
        .orElseThrow(() -> PeerFailure.declined("this node's plan has no such generation"));
  }
}
