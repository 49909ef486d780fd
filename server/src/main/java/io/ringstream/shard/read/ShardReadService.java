package io.ringstream.shard.read;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.protocol.ListSources;
import io.ringstream.forest.BundleBuilder;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.home.WindowFeeder;
import io.ringstream.metadata.AppliedJobs;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.StoredExport;
import io.ringstream.metadata.TableFold;
import io.ringstream.model.Chunk;
import io.ringstream.model.LinkAddress;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.Reach;
import io.ringstream.shard.index.LinkIndex;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import io.ringstream.shard.protocol.ShardMessages.Export;
import io.ringstream.shard.protocol.ShardMessages.Feed;
import io.ringstream.shard.protocol.ShardMessages.FeedRow;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import io.ringstream.shard.protocol.ShardMessages.Fetch;
import io.ringstream.shard.protocol.ShardMessages.Fetched;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads stored links for the ring and for questions. It relies on no state between requests, so any
 * replica of a shard can go on where another stopped.
 */
public final class ShardReadService {
  private static final long VIEW_WINDOW_MILLIS = 50;
  private static final long SHARED_FEED_BYTES = 12 << 20;
  private static final long SHARED_BUILD_BYTES = 8 << 20;

  private static final ThreadLocal<BundleBuilder> BUNDLER =
      ThreadLocal.withInitial(() -> new BundleBuilder(Feed.MAX_LINKS + Chunk.MAX_LINKS));

  private final MetadataCache metadataCache;
  private final EventLoop clock;
  private final int feedLabels;
  private final IntFunction<ShardStateMachine> replicas;
  private final Map<RulesKey, ReadFilter> rulesCache = new ConcurrentHashMap<>();

  private final Map<SelectionKey, Selection> selections = new ConcurrentHashMap<>();
  private final CountPlans countPlans = new CountPlans();
  private final SharedChunks sharedByFeeds = new SharedChunks(SHARED_FEED_BYTES);
  private final SharedChunks sharedByBuilds = new SharedChunks(SHARED_BUILD_BYTES);

  private record RulesKey(long metadataVersion, int shard, AppliedJobs jobs, int purgedThrough) {}

  /** For a view, or for the links that an earlier table of pairs covers. */
  private record Selection(CandidateReads reads, @Nullable RefoldedLinks refolded) {}

  private record SelectionKey(
      long metadataVersion,
      LinkStore store,
      long generation,
      int purgedThrough,
      @Nullable Reach reach) {}

  /**
   * Live feeds have the feed loop and its workers, and questions the query loop. Whatever goes
   * through history has the scan loop.
   */
  public ShardReadService(
      LoopRpc feed,
      EventLoop workers,
      LoopRpc scan,
      LoopRpc query,
      MetadataCache metadataCache,
      IntFunction<ShardStateMachine> replicas,
      ForestMemoryLimits limits) {
    this.feedLabels = limits.feedLabels();
    this.clock = feed.loop();
    this.metadataCache = metadataCache;
    this.replicas = replicas;
    feed.peers().serve(FeedRow.class, new RowFeedService(feed.peers())::feed);
    var homes = new WindowFeeder(feed, metadataCache, limits.labelCacheBytes());
    feed.peers()
        .serve(
            FeedWindow.class,
            new WindowFeedService(feed.loop(), workers, scan.loop(), this::windowSlice, homes)
                ::feed);
    query.serveReadOnly(Fetch.class, request -> fetch(query.loop(), request));
    scan.answerReadOnly(
        Export.class, new BackupReader(scan.loop(), metadataCache, replicas)::export);
    scan.answerReadOnly(FeedPairs.class, request -> request.answer(this::readFor, scan.loop()));
    scan.serveReadOnly(CountMatches.class, request -> countMatches(scan.loop(), request));
    scan.answerReadOnly(ListSources.class, request -> listSources(scan.loop(), request));
    metadataCache.watch(feed.loop(), this::forgetOutdated);
  }

  public BackupSource backupSource() {
    return new BackupReader(clock, metadataCache, replicas);
  }

  private void forgetOutdated(ClusterMetadata metadata) {
    rulesCache.clear();
    selections.clear();
    if (metadata.forests().views().isEmpty()) {
      sharedByFeeds.clear();
    }
    if (metadata.forests().builds().isEmpty()) {
      sharedByBuilds.clear();
    }
  }

  static List<StoredChunk> read(LinkStore store, PositionRange span, int maxLinks) {
    try {
      return store.read(span, maxLinks);
    } catch (MissingLinksException missing) {
      throw RpcException.declined(String.valueOf(missing.getMessage()));
    }
  }

  /** See {@link GenerationLinks.Reader}. */
  public GenerationLinks readFor(
      long generation, int shard, PositionRange span, int maxLinks, @Nullable Reach reach) {
    StoredExport export =
        metadataCache.metadata().forests().exportWithBuild(generation).orElse(null);
    return export == null
        ? readFor(generation, shard, span, maxLinks, reach, sharedByBuilds)
        : readFor(export.begun().source(), shard, span, maxLinks, null, sharedByBuilds);
  }

  private GenerationLinks readFor(
      long generation,
      int shard,
      PositionRange asked,
      int maxLinks,
      @Nullable Reach reach,
      SharedChunks shared) {
    ClusterMetadata metadata = metadataCache.metadata();
    ShardStateMachine replica = replicas.apply(shard);
    ForestGeneration reader = generation(metadata, generation);
    LinkStore store = replica.store();
    TableFold fold = reach != null ? reader.directory().fold() : null;
    boolean isRefolded = fold != null && asked.from() < fold.firstNew(shard);
    PositionRange span =
        isRefolded
            ? new PositionRange(
                asked.from(), Math.min(asked.to(), requireNonNull(fold).firstNew(shard)))
            : asked;
    Selection selection =
        reader.isOfView() || isRefolded
            ? selections.computeIfAbsent(
                new SelectionKey(
                    metadata.version(), store, generation, replica.purgedThrough(), reach),
                key -> select(metadata, shard, reader, key, replica.index()))
            : null;
    ReadFilter rules =
        selection != null
            ? selection.reads().rules()
            : rules(metadata, shard, reader.appliedJobs(), replica);
    ChunkSource source = metadata.forests().views().isEmpty() ? ChunkSource.DIRECT : shared;
    // This comes after the rules, so that no chunk is from before a purge that they count on.
    ChunkSource.Origin origin = originOf(metadata, shard, replica, store);
    List<StoredChunk> chunks =
        selection != null
            ? selection.reads().read(source, origin, span, maxLinks)
            : source.read(origin, span, maxLinks);
    // A later cut is purged only after this generation has left the metadata. So if the generation
    // is still there, the read saw no such purge.
    generation(metadataCache.metadata(), generation);
    return new GenerationLinks(
        clock, rules, span, chunks, source, selection == null ? null : selection.refolded());
  }

  private static ChunkSource.Origin originOf(
      ClusterMetadata metadata, int shard, ShardStateMachine replica, LinkStore store) {
    return new ChunkSource.Origin(
        store, metadata.placements().placement(shard).epoch().number(), replica.purgedThrough());
  }

  private ListSources.Sources listSources(EventLoop loop, ListSources request) {
    ClusterMetadata metadata = metadataCache.metadata();
    int shard = request.shard();
    ShardStateMachine replica = replicas.apply(shard);
    ReadFilter rules =
        rules(metadata, shard, generation(metadata, request.generation()).appliedJobs(), replica);
    LinkStore store = replica.store();
    var reads =
        new CandidateReads(
            rules, store, () -> rules.matchesIn(store, replica.index(), request.formula(), false));
    return new SourceLister(loop, request).list(reads, originOf(metadata, shard, replica, store));
  }

  private static Selection select(
      ClusterMetadata metadata,
      int shard,
      ForestGeneration reader,
      SelectionKey key,
      LinkIndex index) {
    LinkStore store = key.store();
    if (reader.isOfView()) {
      ReadFilter rules = ReadFilter.ofView(metadata, shard, reader, key.purgedThrough());
      return new Selection(
          new CandidateReads(rules, store, () -> rules.viewIn(store, index)), null);
    }
    var rules = new ReadFilter(metadata, shard, reader.appliedJobs(), key.purgedThrough());
    Formula reach = requireNonNull(key.reach()).formula();
    return new Selection(
        new CandidateReads(rules, store, () -> rules.matchesIn(store, index, reach, false)),
        RefoldedLinks.of(metadata, reader, reach));
  }

  private FeedSlice feedSlice(Feed request) {
    GenerationLinks stored = readFor(request, new PositionRange(request.from(), endOf(request)));
    BundleBuilder bundler = beginBundle(request, stored.storedLinks());
    GenerationLinks.Totals totals = stored.filterInto(bundler::add);
    return new FeedSlice(
        totals.reached(), totals.links(), totals.counts(), bundler.bundle().copy());
  }

  /** A view's window is limited by the links that it selects, and not by those that it reads. */
  private FeedSlice windowSlice(Feed request) {
    if (!ForestGeneration.isOfView(request.ringEpoch().generation())) {
      return feedSlice(request);
    }
    int maxLinks = maxLinksOf(request);
    long untilMillis = clock.nowMillis() + VIEW_WINDOW_MILLIS;
    BundleBuilder bundler = beginBundle(request, maxLinks);
    long reached = request.from();
    long links = 0;
    do {
      var span = new PositionRange(reached, Math.min(endOf(request), reached + maxLinks - links));
      GenerationLinks stored;
      try {
        stored = readFor(request, span);
      } catch (RpcException lacking) {
        // A replica that is behind, or has a gap, replies with what it has.
        if (reached == request.from()) {
          throw lacking;
        }
        break;
      }
      GenerationLinks.Totals totals = stored.filterInto(bundler::add);
      reached = totals.reached();
      links += totals.links();
    } while (reached < endOf(request) && links < maxLinks / 2 && clock.nowMillis() < untilMillis);
    return new FeedSlice(reached, links, JobMatchCounts.NONE, bundler.bundle().copy());
  }

  private GenerationLinks readFor(Feed request, PositionRange span) {
    metadataCache.inEpoch(request.shard(), request.epoch());
    return readFor(
        request.ringEpoch().generation(),
        request.shard(),
        span,
        maxLinksOf(request),
        null,
        sharedByFeeds);
  }

  private BundleBuilder beginBundle(Feed request, int links) {
    return BUNDLER
        .get()
        .begin(
            metadataCache.metadata().key(), LinkAddress.of(request.shard(), request.from()), links);
  }

  private int maxLinksOf(Feed request) {
    return Math.min(Feed.MAX_LINKS, Math.min(feedLabels, request.maxLabels()) / 2);
  }

  /** Addresses in a bundle are counted from its first, in 31 bits. */
  private static long endOf(Feed request) {
    return Math.min(request.to(), request.from() + Integer.MAX_VALUE);
  }

  private CompletableFuture<Fetched> fetch(EventLoop loop, Fetch request) {
    ClusterMetadata metadata = metadataCache.atLeast(request.metadataVersion());
    ShardStateMachine replica = replicas.apply(request.shard());
    AppliedJobs jobs = AppliedJobs.at(metadata, request.watermark());
    ReadFilter rules = rules(metadata, request.shard(), jobs, replica);
    return new LinkFetch(loop, replica.store(), rules, request).run();
  }

  private CompletableFuture<CountedMatches> countMatches(EventLoop loop, CountMatches request) {
    if (request.sampleEvery() > 0) {
      // A reply without its counts by sender would mislead it.
      throw RpcException.declined("aging now needs a quota");
    }
    ClusterMetadata metadata = metadataCache.atLeast(request.metadataVersion());
    ShardStateMachine replica = replicas.apply(request.shard());
    ReadFilter rules =
        rules(metadata, request.shard(), AppliedJobs.at(metadata, request.watermark()), replica);
    var surveyor = new MatchCounter(request);
    CountPlan plan = countPlans.take(request, replica, rules);
    return new LinkSampler(
            loop, replica.store(), rules, plan, request.earlier(), request.budgetMillis())
        .feed(surveyor)
        .thenApply(
            positionsRead -> {
              // The controller refuses aging's cut if another one has dropped many links since it
              // counted.
              if (!request.countsBySender()
                  && metadataCache.metadata().jobs().dropAfter(request.watermark()).isPresent()) {
                throw RpcException.declined("a cut has taken effect meanwhile");
              }
              if (positionsRead < request.earlier().to()) {
                countPlans.keepForNextTurn(request, plan);
              }
              return surveyor.result(positionsRead);
            });
  }

  private ReadFilter rules(
      ClusterMetadata metadata, int shard, AppliedJobs jobs, ShardStateMachine replica) {
    return rulesCache.computeIfAbsent(
        new RulesKey(metadata.version(), shard, jobs, replica.purgedThrough()),
        key -> new ReadFilter(metadata, shard, jobs, key.purgedThrough()));
  }

  private static ForestGeneration generation(ClusterMetadata metadata, long id) {
    return metadata
        .forests()
        .generation(id)
        .orElseThrow(() -> RpcException.declined("this node's metadata has no such generation"));
  }
}
