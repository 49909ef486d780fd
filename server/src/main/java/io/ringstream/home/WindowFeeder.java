package io.ringstream.home;

import static java.util.Objects.requireNonNull;

import io.ringstream.directory.LabelLookupClient;
import io.ringstream.forest.Bundle;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.WindowBundleBuilder;
import io.ringstream.home.HomeMessages.BindNames;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.home.HomeMessages.NameStates;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RingEpochId;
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
    FeederCache cache = caches.computeIfAbsent(generation.id(), _ -> new FeederCache(cacheBytes));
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

    /** The binds that have yet to be acknowledged. Sets are resolved meanwhile. */
    private int binding;

    private boolean isResolved;
    private int requests;
    private int lastHome = RpcException.NOBODY;
    private long lastReplyMillis;
    private long lateMillis;

    Exchange(Context context, ForestGeneration generation, FeederCache cache, Bundle contracted) {
      this.context = context;
      this.cache = cache;
      this.router = new HomeRouter(requireNonNull(generation.ring().homes()));
      // The name's own record has all that the base knows of its set.
      this.stages =
          StageLookupRange.newestIn(
              generation.directory().layout().firstLiveStage(), context.retired());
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

    private void bind(boolean leavesWait) {
      boolean isLast = window.place(leavesWait);
      Runnable next = isLast ? () -> resolve(window.neededSets()) : () -> bind(false);
      IntStream.range(0, router.homes()).forEach(home -> bindAt(home, isLast, next));
      if (awaited == 0) {
        next.run();
      }
    }

    private void bindAt(int home, boolean isLast, Runnable next) {
      byte[] binds = claims.takeBinds(home);
      int[] pending = claims.pending(home, isLast);
      if (binds.length == 0 && pending.length == 0) {
        return;
      }
      binding++;
      awaited += pending.length > 0 ? 1 : 0;
      call(
          home,
          new BindNames(context.ringEpoch(), context.era(), binds, claims.entriesOf(pending)),
          reply -> {
            binding--;
            claims.accept(pending, reply);
            if (pending.length > 0 && --awaited == 0) {
              next.run();
            } else {
              finishIfDone();
            }
          });
    }

    /** A lookup changes nothing, so it is repeated until it succeeds or the ring epoch ends. */
    private void resolve(BitSet needed) {
      long[] labels = window.sets.nextLookup(needed);
      if (labels.length == 0 || stages.isEmpty()) {
        isResolved = true;
        finishIfDone();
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

    private void finishIfDone() {
      if (isResolved && binding == 0) {
        var bundle = new WindowBundleBuilder();
        int joins = window.addTo(bundle);
        byte[] bytes = bundle.isEmpty() ? new byte[0] : bundle.finish();
        outcome.complete(
            new WindowOutcome(
                false, bytes, window.placedCount(), joins, requests, lastHome, lateMillis));
      }
    }

    private void call(int home, RpcRequest<NameStates> request, Consumer<NameStates> replied) {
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
  }
}
