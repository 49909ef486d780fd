package io.ringstream.home;

import static java.util.Objects.requireNonNull;

import io.ringstream.directory.LabelLookupClient;
import io.ringstream.forest.Bundle;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.WindowBundleBuilder;
import io.ringstream.home.HomeMessages.BindNames;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.ViewMemory;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes windows through their steps: it claims their names, binds those that it won, resolves the
 * sets that change, and packs a bundle for the ring. A home that has none of a window's uncached
 * names hears nothing of it.
 */
public final class WindowFeeder {
  private static final long TIMEOUT_MILLIS = 20_000;
  private static final long RETRY_MILLIS = 50;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final LabelLookupClient directory;
  private final long cacheBytes;
  private final Map<Long, FeederCache> caches = new TreeMap<>();

  /**
   * What all windows of one round share.
   *
   * @param watermark the first at which a question may see the round's links
   * @param retired sets are resolved through this many stages
   */
  public record Context(RingEpochId ringEpoch, int era, long watermark, int retired) {}

  public WindowFeeder(LoopRpc endpoint, MetadataCache metadataCache, long cacheBytes) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.directory = new LabelLookupClient(endpoint, metadataCache, true);
    this.cacheBytes = cacheBytes;
    metadataCache.watch(endpoint.loop(), this::follow);
  }

  /**
   * It must be called on the endpoint's loop. It declines only before it has claimed anything, and
   * its result never fails.
   */
  public CompletableFuture<WindowOutcome> feed(Context context, Bundle contracted) {
    ForestGeneration generation =
        metadataCache
            .metadata()
            .generation(context.ringEpoch())
            .orElseThrow(
                () -> RpcException.declined("this node's metadata has no such ring epoch"));
    FeederCache cache =
        caches.computeIfAbsent(
            generation.id(),
            _ ->
                new FeederCache(
                    new ViewMemory(metadataCache.metadata())
                        .labelCacheBytes(generation, cacheBytes)));
    cache.follow(generation.ringEpoch(), generation.directory().retired());
    var exchange = new Exchange(context, generation, cache, contracted);
    exchange.claim();
    return exchange.outcome;
  }

  private void follow(ClusterMetadata metadata) {
    for (long id : List.copyOf(caches.keySet())) {
      metadata
          .generation(id)
          .ifPresentOrElse(
              generation ->
                  requireNonNull(caches.get(id))
                      .follow(generation.ringEpoch(), generation.directory().retired()),
              () -> requireNonNull(caches.remove(id)).close());
    }
  }

  /** The requests of one window. */
  private final class Exchange {
    final CompletableFuture<WindowOutcome> outcome = new CompletableFuture<>();
    private final Context context;
    private final FeederCache cache;
    private final HomeRouter router;
    private final StageLookupRange stages;
    private final Window window;
    private final WindowClaims claims;

    /** The replies that the next step needs. */
    private int awaited;

    private int requests;
    private int lastHome = RpcException.NOBODY;
    private long lastReplyMillis;
    private long lateMillis;
    private final long beganMillis = endpoint.loop().nowMillis();
    private long claimedMillis;
    private long boundMillis;

    Exchange(Context context, ForestGeneration generation, FeederCache cache, Bundle contracted) {
      this.context = context;
      this.cache = cache;
      this.router = new HomeRouter(requireNonNull(generation.ring().homes()));
      this.stages = WindowSets.stages(generation, context.retired());
      this.window = new Window(contracted, new WindowSets(cache.sets, context.retired()));
      this.claims = new WindowClaims(window, cache.names, router);
    }

    void claim() {
      lastReplyMillis = endpoint.loop().nowMillis();
      IntStream.range(0, router.homes()).forEach(this::claimAt);
      if (awaited == 0) {
        bind(true);
      }
    }

    private void claimAt(int home) {
      byte[] names = claims.claims(home);
      if (names.length == 0) {
        return;
      }
      awaited++;
      call(
          home,
          new ClaimNames(context.ringEpoch(), context.era(), context.watermark(), names),
          reply -> {
            lastHome = router.node(home);
            lateMillis = endpoint.loop().nowMillis() - lastReplyMillis;
            lastReplyMillis += lateMillis;
            claims.acceptClaimed(home, reply);
            if (--awaited == 0) {
              bind(true);
            }
          });
    }

    /** The sets that are known so far are looked up with the binds, at no further request. */
    private void bind(boolean leavesWait) {
      claimedMillis = leavesWait ? endpoint.loop().nowMillis() : claimedMillis;
      boolean isLast = window.place(leavesWait);
      var lookup =
          new SetLookup(
              stages.isEmpty() ? new long[0] : window.sets.nextLookup(window.neededSets()));
      Runnable next =
          () -> {
            lookup.finish();
            if (isLast) {
              boundMillis = endpoint.loop().nowMillis();
              resolve(window.neededSets());
            } else {
              bind(false);
            }
          };
      for (int home = 0; home < router.homes(); home++) {
        bindAt(home, isLast, lookup, next);
      }
      if (awaited == 0) {
        next.run();
      }
    }

    private void bindAt(int home, boolean isLast, SetLookup lookup, Runnable next) {
      byte[] binds = claims.takeBinds(home);
      int[] pending = claims.pending(home, isLast);
      long[] sets = HomeRouter.select(lookup.labels, lookup.byHome[home]);
      if (binds.length + pending.length + sets.length == 0) {
        return;
      }
      awaited++;
      call(
          home,
          new BindNames(
              context.ringEpoch(),
              context.era(),
              binds,
              claims.entriesOf(pending),
              sets,
              context.retired()),
          reply -> {
            claims.accept(pending, reply.states());
            lookup.accept(home, reply.sets());
            if (--awaited == 0) {
              next.run();
            }
          });
    }

    /** A lookup changes nothing, so it is repeated until it succeeds or the ring epoch ends. */
    private void resolve(BitSet needed) {
      long[] labels = window.sets.nextLookup(needed);
      if (labels.length == 0 || stages.isEmpty()) {
        finish();
        return;
      }
      endpoint
          .loop()
          .when(
              directory.lookUp(context.ringEpoch().generation(), labels, stages),
              found ->
                  goOn(
                      () -> {
                        window.sets.accept(found);
                        resolve(needed);
                      }),
              _ -> endpoint.loop().after(RETRY_MILLIS, () -> goOn(() -> resolve(needed))));
    }

    private void finish() {
      var bundle = new WindowBundleBuilder();
      int joins = window.addTo(bundle);
      int blocks = bundle.blocks();
      byte[] bytes = bundle.isEmpty() ? new byte[0] : bundle.finish();
      var steps =
          new WindowOutcome.StepMillis(
              claimedMillis - beganMillis,
              boundMillis - claimedMillis,
              endpoint.loop().nowMillis() - boundMillis);
      outcome.complete(
          new WindowOutcome(
              false,
              bytes,
              window.placedCount(),
              blocks,
              joins,
              requests,
              lastHome,
              lateMillis,
              steps));
    }

    private <R> void call(int home, RpcRequest<R> request, Consumer<R> replied) {
      requests++;
      endpoint
          .loop()
          .when(
              endpoint.peers().call(router.node(home), request, TIMEOUT_MILLIS),
              reply -> goOn(() -> replied.accept(reply)),
              _ -> outcome.complete(WindowOutcome.failedAt(router.node(home))));
    }

    private void goOn(Runnable step) {
      if (!cache.isOf(context.ringEpoch())) {
        outcome.complete(WindowOutcome.failedAt(RpcException.NOBODY));
      } else if (!outcome.isDone()) {
        step.run();
      }
    }

    /** Labels that go along with binds. If a home cannot answer, they are all looked up later. */
    private final class SetLookup {
      final long[] labels;
      final int[][] byHome;
      private final LabelLookupResults found;
      private boolean isComplete = true;

      SetLookup(long[] labels) {
        this.labels = labels;
        this.byHome = router.byHome(labels, IntStream.range(0, labels.length / 2).toArray());
        this.found = new LabelLookupResults(labels.length / 2);
      }

      void accept(int home, byte @Nullable [] entries) {
        if (entries != null) {
          found.merge(entries, byHome[home], stages);
        } else if (byHome[home].length > 0) {
          isComplete = false;
        }
      }

      void finish() {
        if (isComplete && labels.length > 0) {
          window.sets.accept(found);
        }
      }
    }
  }
}
