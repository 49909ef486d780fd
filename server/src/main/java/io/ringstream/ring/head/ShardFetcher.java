package io.ringstream.ring.head;

import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.forest.ForestTotals;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.ShardPositions;
import io.ringstream.platform.metrics.Metric;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.shard.protocol.ShardMessages.Feed;
import io.ringstream.shard.protocol.ShardMessages.FeedResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pulls links from all shards at once, up to one watermark at a time. The shards send nothing
 * unasked, so the head needs no queue, and a slow ring simply asks less often.
 */
final class ShardFetcher implements LinkFetcher {
  private static final long FEED_MILLIS = 10_000;
  private static final long MAX_FEED_MILLIS = 600_000;
  private static final long RETRY_MILLIS = 20;
  private static final int BYTES_PER_LINK = 40;
  private static final int BYTES_PER_LABEL = 24;
  private static final int MAX_LABELS = 32_768;

  private final RingContext context;
  private final RingEpochId ringEpoch;
  private final Runnable onProgress;
  private final long windowBytes;
  private long[] positions;

  /** For each shard, the retired stages of the request that is under way, or {@link #IDLE}. */
  private int[] requested = {};

  /** How long each shard's last read took. With a costly predicate, one chunk can take minutes. */
  private long[] lastFeedMillis = {};

  private final ReplicaSelector sources;
  private List<byte[]> bundles = new ArrayList<>();
  private @Nullable WatermarkResponse target;

  private long watermark;
  private long links;
  private JobMatchCounts counts;
  private int heldRetired = IDLE;
  private long heldBytes;
  private long expectedBytes;

  private int nextShard;
  private boolean closed;

  ShardFetcher(
      RingContext context, ForestGeneration generation, long windowBytes, Runnable onProgress) {
    RingCheckpoint base = generation.base();
    this.context = context;
    this.ringEpoch = generation.ringEpochId();
    this.onProgress = onProgress;
    this.positions = base.positions().clone();
    this.windowBytes = windowBytes;
    this.sources =
        new ReplicaSelector(context.metadataCache(), context.loop()::nowMillis, positions.length);
    // The stages may hold more than the base's links, though none beyond the floor.
    this.watermark =
        base.watermark() < generation.floor()
            ? RingCheckpoint.BETWEEN_WATERMARKS
            : base.watermark();
    this.links = base.links();
    this.counts = base.counts();
  }

  @Override
  public int oldestRetired(int retired) {
    return Math.min(retired, IntStream.of(requested).min().orElse(IDLE));
  }

  @Override
  public int heldRetired() {
    return heldRetired;
  }

  @Override
  public long watermark() {
    return watermark;
  }

  @Override
  public boolean isAtRest() {
    return target == null;
  }

  @Override
  public long heldBytes() {
    return heldBytes;
  }

  @Override
  public void aimAt(WatermarkResponse watermarkResponse) {
    if (watermarkResponse.positions().length > requested.length) {
      growTo(watermarkResponse.positions().length);
    }
    target = watermarkResponse;
    watermark = RingCheckpoint.BETWEEN_WATERMARKS;
    noteArrival();
  }

  @Override
  public void pull(long freeBytes, boolean serving, int retired) {
    WatermarkResponse watermarkResponse = target;
    for (int turn = 0;
        watermarkResponse != null
            && turn < positions.length
            && heldBytes + expectedBytes < freeBytes;
        turn++) {
      int shard = nextShard;
      nextShard = (nextShard + 1) % positions.length;
      if (requested[shard] == IDLE && positions[shard] < watermarkResponse.positions()[shard]) {
        feedTowards(shard, watermarkResponse, serving, retired);
      }
    }
  }

  @Override
  public Load take() {
    var point =
        new RingCheckpoint(
            watermark, positions.clone(), links, counts, ForestTotals.EMPTY, List.of());
    var load = new Load(bundles, heldBytes, point, 0);
    bundles = new ArrayList<>();
    heldRetired = IDLE;
    heldBytes = 0;
    return load;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void growTo(int shards) {
    int known = requested.length;
    positions = ShardPositions.widened(positions, shards);
    lastFeedMillis = Arrays.copyOf(lastFeedMillis, shards);
    requested = Arrays.copyOf(requested, shards);
    Arrays.fill(requested, known, shards, IDLE);
    sources.growTo(shards);
  }

  private void feedTowards(
      int shard, WatermarkResponse watermarkResponse, boolean serving, int retired) {
    long from = positions[shard];
    long end = watermarkResponse.positions()[shard];
    boolean live = serving && end - from <= MAX_LIVE_LINKS;
    ReplicaSelector.Source source =
        sources.choose(shard, watermarkResponse.leaders()[shard], from, end);
    feed(
        source.node(),
        new Feed(
            shard,
            watermarkResponse.epochs()[shard],
            from,
            source.to(),
            ringEpoch,
            retired,
            (int) Math.min(MAX_LABELS, windowBytes / positions.length / BYTES_PER_LABEL),
            live));
  }

  private void feed(int source, Feed request) {
    long askedMillis = context.loop().nowMillis();
    int shard = request.shard();
    long timeoutMillis = Math.clamp(3 * lastFeedMillis[shard], FEED_MILLIS, MAX_FEED_MILLIS);
    long bytes =
        Math.min(
            BYTES_PER_LINK * (request.to() - request.from()),
            (long) BYTES_PER_LABEL * request.maxLabels());
    requested[shard] = request.retired();
    expectedBytes += bytes;
    Runnable finish =
        () -> {
          requested[shard] = IDLE;
          expectedBytes -= bytes;
          if (!closed) {
            onProgress.run();
          }
        };
    context
        .loop()
        .when(
            context.endpoint().peers().call(source, request, timeoutMillis),
            fed -> {
              lastFeedMillis[shard] = context.loop().nowMillis() - askedMillis;
              accept(request, fed);
              finish.run();
            },
            _ -> {
              lastFeedMillis[shard] =
                  Math.max(lastFeedMillis[shard], context.loop().nowMillis() - askedMillis);
              int refusals = sources.failed(shard, source, askedMillis);
              context.loop().after(RETRY_MILLIS * Math.min(refusals, 10), finish);
            });
  }

  private void accept(Feed request, FeedResponse fed) {
    positions[request.shard()] = fed.reached();
    links += fed.links();
    counts = counts.plus(fed.counts());
    bundles.addAll(fed.bundles());
    heldRetired = Math.min(heldRetired, request.retired());
    heldBytes += fed.bundles().stream().mapToLong(bundle -> bundle.length).sum();
    context.counters().add(Metric.LINKS_ENTERED_TOTAL, fed.bundled());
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
