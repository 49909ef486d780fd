package io.ringstream.shard.index;

import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.shard.index.IndexMessages.FetchIndexFile;
import io.ringstream.shard.index.IndexMessages.IndexRuns;
import io.ringstream.shard.index.IndexMessages.ListIndexRuns;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies runs from other replicas, so that a shard's links are indexed once. The replica that
 * questions go to first does the indexing, and the others follow it. They index for themselves
 * while it is silent or stuck. It copies from them in turn when it lacks much, as after a repair.
 * After a cut, the followers also copy the runs that it had to index again.
 */
public final class IndexCopier implements Indexer.Copies {
  private static final Logger LOG = LoggerFactory.getLogger(IndexCopier.class);
  private static final long POLL_MILLIS = 1_000;
  private static final long CAUGHT_UP_POLL_MILLIS = 10_000;
  private static final long PURGING_POLL_MILLIS = 250;
  private static final long CALL_MILLIS = 3_000;
  private static final long DISTRUST_MILLIS = 600_000;

  /** A purge waits for another replica as long as indexing takes on a busy node. */
  private static final long SLOWEST_LINKS_PER_MILLI = 20;

  private final Replica replica;
  private final AwaitedCopies awaited;
  private final LinkIndex index;
  private final LoopRpc rpc;
  private final EventLoop loop;
  private final MetadataCache metadataCache;
  private final Indexer.Settings settings;
  private final DiskLedger ledger;
  private final Map<Integer, Long> distrustedUntilMillis = new HashMap<>();
  private volatile boolean isFollowing = true;
  private volatile List<PositionRange> expected = List.of();
  private List<IndexRun> lastListing = List.of();
  private long progressMillis;
  private long polledMillis;
  private long awaitedSinceMillis;

  /**
   * The replica that the runs are for.
   *
   * @param isReadableIn whether its links are those of that epoch of the shard
   */
  public record Replica(int shard, LinkStore store, LinkIndex index, IntPredicate isReadableIn) {}

  private record Offer(int node, int epoch, IndexRun run) {}

  /** Works on the loop of {@code rpc} until the index is closed. */
  public IndexCopier(
      Replica replica,
      LoopRpc rpc,
      MetadataCache metadataCache,
      Indexer.Settings settings,
      DiskLedger ledger) {
    this.replica = replica;
    this.index = replica.index();
    this.awaited = index.awaitedCopies();
    this.rpc = rpc;
    this.loop = rpc.loop();
    this.metadataCache = metadataCache;
    this.settings = settings;
    this.ledger = ledger;
    progressMillis = loop.nowMillis();
    loop.execute(this::poll);
  }

  @Override
  public boolean suffice() {
    return isFollowing;
  }

  @Override
  public List<PositionRange> expected() {
    return expected;
  }

  private void poll() {
    if (index.isClosed()) {
      return;
    }
    long nowMillis = loop.nowMillis();
    long lag = index.unindexed(replica.store().end());
    progressMillis = lag == 0 ? nowMillis : progressMillis;
    List<Integer> sources =
        metadataCache.metadata().readersOf(replica.shard(), metadataCache.readiness()).stream()
            .filter(node -> distrustedUntilMillis.getOrDefault(node, nowMillis) <= nowMillis)
            .toList();
    boolean leads = sources.isEmpty() || sources.getFirst() == rpc.self();
    reviewAwaited(leads, nowMillis);
    if (lag > 3 * settings.unreadTailLinks()) {
      list(sources.stream().filter(node -> node != rpc.self()).toList(), !leads, false);
    } else if (leads) {
      settle(false, List.of());
      rest();
    } else if (isWorthListing(lag, nowMillis - polledMillis)) {
      list(sources.subList(0, 1), true, false);
    } else {
      rest();
    }
  }

  /** The newest links may wait many seconds for their run, and every listing is a request. */
  private boolean isWorthListing(long lag, long sinceLastMillis) {
    if (index.awaitsCopies() || !expected.isEmpty() || lag >= settings.unreadTailLinks()) {
      return true;
    }
    return sinceLastMillis >= (lag == 0 ? CAUGHT_UP_POLL_MILLIS : settings.tailMillis() / 5);
  }

  private void reviewAwaited(boolean leads, long nowMillis) {
    long before = awaited.positions();
    awaited.forgetIf(run -> !index.runs().contains(run) || !index.isObsolete(run));
    if (before == 0 || awaited.positions() < before) {
      awaitedSinceMillis = nowMillis;
    }
    long patienceMillis = settings.tailMillis() + CALL_MILLIS + before / SLOWEST_LINKS_PER_MILLI;
    if (leads || nowMillis - awaitedSinceMillis > patienceMillis) {
      awaited.giveUp();
    } else {
      awaited.acceptFrom(settings.tailLinks());
    }
  }

  /**
   * Asks those nodes in turn, until one has a run worth copying.
   *
   * @param isIndexer whether the first of them is the one to follow
   * @param follows whether an earlier one was, and is making progress
   */
  private void list(List<Integer> nodes, boolean isIndexer, boolean follows) {
    if (nodes.isEmpty()) {
      settle(follows, List.of());
      rest();
      return;
    }
    polledMillis = loop.nowMillis();
    int epoch = metadataCache.metadata().placements().placement(replica.shard()).epoch().number();
    List<Integer> others = nodes.subList(1, nodes.size());
    loop.when(
        rpc.call(
            nodes.getFirst(),
            new ListIndexRuns(replica.shard(), epoch, index.purgedThrough()),
            CALL_MILLIS),
        listing -> {
          boolean followsNow = isIndexer ? isMakingProgress(listing) : follows;
          List<IndexRun> wanted =
              mayCopy(listing, epoch) ? wanted(listing.runs(), isIndexer && followsNow) : List.of();
          if (wanted.isEmpty()) {
            list(others, false, followsNow);
          } else {
            settle(followsNow, wanted);
            firstWithLinks(wanted)
                .ifPresentOrElse(run -> start(new Offer(nodes.getFirst(), epoch, run)), this::rest);
          }
        },
        _ -> {
          if (isIndexer) {
            awaited.giveUp();
          }
          list(others, false, follows);
        });
  }

  private void settle(boolean follows, List<IndexRun> wanted) {
    expected = wanted.stream().map(IndexRun::span).toList();
    isFollowing = follows;
  }

  private boolean isMakingProgress(IndexRuns listing) {
    if (!listing.runs().equals(lastListing)) {
      lastListing = listing.runs();
      progressMillis = loop.nowMillis();
    }
    return loop.nowMillis() - progressMillis < settings.tailMillis() + CALL_MILLIS;
  }

  /** A reader must know of every cut whose links a run lacks. */
  private boolean mayCopy(IndexRuns listing, int epoch) {
    return metadataCache.metadata().version() >= listing.metadataVersion()
        && replica.isReadableIn().test(epoch);
  }

  /**
   * The runs that fill holes or are awaited, or else those that would replace several of this
   * replica's.
   */
  private List<IndexRun> wanted(List<IndexRun> offered, boolean withMerged) {
    long end = replica.store().end();
    long closedEnd = replica.store().closedEnd();
    List<IndexRun> own = index.runs();
    List<PositionRange> holes = LinkIndex.holes(own, end);
    List<IndexRun> stored = offered.stream().filter(run -> run.span().to() <= end).toList();
    List<IndexRun> replacements = awaited.replacementsAmong(offered);
    List<IndexRun> filling =
        stored.stream()
            .filter(
                run -> replacements.contains(run) || holes.stream().anyMatch(run.span()::overlaps))
            .toList();
    if (!filling.isEmpty() || !withMerged) {
      return filling;
    }
    return stored.stream()
        .filter(run -> !run.isOutdated() && MergePolicy.mayKeep(run.span(), closedEnd))
        .filter(
            run -> own.stream().noneMatch(it -> !it.isOutdated() && it.span().covers(run.span())))
        .toList();
  }

  /** A run waits for its segments, which matter more if the disk is short of room. */
  private Optional<IndexRun> firstWithLinks(List<IndexRun> runs) {
    List<PositionRange> gaps = replica.store().gaps();
    return runs.stream().filter(run -> gaps.stream().noneMatch(run.span()::overlaps)).findFirst();
  }

  private void start(Offer offer) {
    try {
      proceed(offer, new RunDownload(index, ledger, offer.run()), null);
    } catch (IOException _) {
      rest();
    }
  }

  private void proceed(
      Offer offer, RunDownload download, IndexMessages.@Nullable IndexFilePart part) {
    try {
      if (part != null) {
        download.write(part);
      }
      IndexLayer layer = download.nextLayer().orElse(null);
      if (layer != null) {
        fetch(offer, download, layer);
      } else if (download.verifyAndPublish()) {
        download.close();
        loop.execute(this::poll);
      } else {
        loop.execute(() -> proceed(offer, download, null));
      }
    } catch (IOException failure) {
      if (failure instanceof CorruptFileException) {
        LOG.warn(
            "Node {} sent a damaged part of the index of shard {}", offer.node(), replica.shard());
        distrustedUntilMillis.put(offer.node(), loop.nowMillis() + DISTRUST_MILLIS);
      }
      awaited.giveUp();
      download.close();
      rest();
    }
  }

  private void fetch(Offer offer, RunDownload download, IndexLayer layer) {
    var request =
        new FetchIndexFile(
            replica.shard(), offer.epoch(), offer.run(), layer, download.nextOffset());
    loop.when(
        rpc.call(offer.node(), request, CALL_MILLIS),
        part -> proceed(offer, download, part),
        _ -> {
          download.close();
          settle(false, List.of());
          rest();
        });
  }

  private void rest() {
    loop.after(index.awaitsCopies() ? PURGING_POLL_MILLIS : POLL_MILLIS, this::poll);
  }
}
