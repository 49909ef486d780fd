package io.ringstream.ring;

import io.ringstream.control.ControlMessages.Horizon;
import io.ringstream.metrics.Metric;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.OrderCounts;
import io.ringstream.shard.ShardMessages.Fed;
import io.ringstream.shard.ShardMessages.Feed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pulls links from all shards at once, up to one watermark at a time. The shards send nothing
 * unasked, so the head needs no queue, and a slow ring simply asks less often.
 */
final class Pump {
  private static final long FEED_MILLIS = 10_000;
  private static final long MAX_FEED_MILLIS = 600_000;
  private static final long RETRY_MILLIS = 20;
  private static final int BYTES_PER_LINK = 40;

  /** A shard that is further ahead than this is read as history, even for the serving ring. */
  private static final long MAX_LIVE_LINKS = 4_000_000;

  private final Site site;
  private final LayoutId layout;
  private final Runnable onProgress;
  private final Redundancy redundancy;
  private final long[] positions;
  private final boolean[] busy;

  /** How long each shard's last read took. With a costly predicate, one chunk can take minutes. */
  private final long[] lastFeedMillis;

  private final Sources sources;
  private List<byte[]> bundles = new ArrayList<>();
  private @Nullable Horizon target;

  /** Where the order that is being carried out ends, until a load has ended there. */
  private long @Nullable [] scope;

  private long watermark;
  private long links;
  private OrderCounts counts;
  private long heldLinks;
  private long heldBytes;
  private long expectedBytes;

  private int nextShard;
  private boolean closed;

  /** Bundles, and the point that the ring will have reached once it has taken them in. */
  record Load(List<byte[]> bundles, long links, long bytes, Checkpoint point) {}

  Pump(Site site, Generation generation, Redundancy redundancy, Runnable onProgress) {
    this.redundancy = redundancy;
    Checkpoint base = generation.base();
    this.site = site;
    this.layout = generation.layoutId();
    this.onProgress = onProgress;
    this.positions = base.positions().clone();
    this.busy = new boolean[positions.length];
    this.lastFeedMillis = new long[positions.length];
    this.sources = new Sources(site.briefing(), site.loop()::nowMillis, positions.length);
    // Below the floor, the builder may hold more than the base's links.
    this.watermark =
        base.watermark() < generation.floor() ? Checkpoint.BETWEEN_WATERMARKS : base.watermark();
    this.links = base.links();
    this.counts = base.counts();
  }

  /**
   * No shard will go beyond these positions until all have reached them. So if the ring overflows,
   * it is known whether what the order leaves was too much, or only what arrived later.
   */
  void stopFirstAt(long[] scope) {
    this.scope = scope;
  }

  boolean isAtScope() {
    return scope != null && point().hasReached(scope);
  }

  /** The watermark that the links pulled so far make up, unless it is between two. */
  long watermark() {
    return watermark;
  }

  /** Whether it has reached its target, or never had one. */
  boolean isAtRest() {
    return target == null;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Only when at rest. It may skip watermarks: nothing needs the ring to stop at each. */
  void aimAt(Horizon horizon) {
    target = horizon;
    watermark = Checkpoint.BETWEEN_WATERMARKS;
    noteArrival();
  }

  /** Asks the shards for more, as far as {@code roomBytes} allows. */
  void pull(long roomBytes, boolean serving) {
    Horizon horizon = target;
    for (int turn = 0;
        horizon != null && turn < positions.length && heldBytes + expectedBytes < roomBytes;
        turn++) {
      int shard = nextShard;
      nextShard = (nextShard + 1) % positions.length;
      long end = (scope == null ? horizon.positions() : scope)[shard];
      if (!busy[shard] && positions[shard] < end) {
        feedTowards(shard, end, horizon, serving);
      }
    }
  }

  Load take() {
    var load = new Load(bundles, heldLinks, heldBytes, point());
    if (isAtScope()) {
      scope = null;
    }
    bundles = new ArrayList<>();
    heldLinks = 0;
    heldBytes = 0;
    return load;
  }

  void close() {
    closed = true;
  }

  private Checkpoint point() {
    return new Checkpoint(watermark, positions.clone(), links, counts, List.of());
  }

  private void feedTowards(int shard, long end, Horizon horizon, boolean serving) {
    long from = positions[shard];
    boolean live = serving && end - from <= MAX_LIVE_LINKS;
    boolean viaAtlas = !live || redundancy.isWorthThinning();
    Sources.Source source = sources.choose(shard, horizon.leaders()[shard], from, end);
    // A scope comes from the plan, which may be newer than the horizon.
    int epoch =
        Math.max(horizon.epochs()[shard], site.briefing().plan().placement(shard).epoch().number());
    feed(source.node(), new Feed(shard, epoch, from, source.to(), layout, live, viaAtlas));
  }

  private void feed(int source, Feed request) {
    long askedMillis = site.loop().nowMillis();
    int shard = request.shard();
    long patienceMillis = Math.clamp(3 * lastFeedMillis[shard], FEED_MILLIS, MAX_FEED_MILLIS);
    long bytes = BYTES_PER_LINK * Math.min(Feed.MAX_LINKS, request.to() - request.from());
    busy[shard] = true;
    expectedBytes += bytes;
    Runnable finish =
        () -> {
          busy[shard] = false;
          expectedBytes -= bytes;
          if (!closed) {
            onProgress.run();
          }
        };
    site.loop()
        .when(
            site.endpoint().peers().call(source, request, patienceMillis),
            fed -> {
              lastFeedMillis[shard] = site.loop().nowMillis() - askedMillis;
              accept(shard, fed);
              finish.run();
            },
            _ -> {
              lastFeedMillis[shard] =
                  Math.max(lastFeedMillis[shard], site.loop().nowMillis() - askedMillis);
              int refusals = sources.failed(shard, source, askedMillis);
              site.loop().after(RETRY_MILLIS * Math.min(refusals, 10), finish);
            });
  }

  private void accept(int shard, Fed fed) {
    positions[shard] = fed.reached();
    links += fed.links();
    counts = counts.plus(fed.counts());
    bundles.addAll(fed.bundles());
    heldLinks += fed.bundled();
    heldBytes += fed.bundles().stream().mapToLong(bundle -> bundle.length).sum();
    site.counters().add(Metric.LINKS_ENTERED_TOTAL, fed.bundled());
    noteArrival();
  }

  private void noteArrival() {
    if (target != null && Arrays.equals(positions, target.positions())) {
      watermark = target.watermark();
      target = null;
      sources.forgetRefusals();
    }
  }
}
