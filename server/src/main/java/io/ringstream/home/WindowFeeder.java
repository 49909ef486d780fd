package io.ringstream.home;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import io.ringstream.directory.LabelLookupClient;
import io.ringstream.forest.Bundle;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.WindowBundleBuilder;
import io.ringstream.home.HomeMessages.BindNames;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.home.HomeMessages.Letter;
import io.ringstream.home.HomeMessages.LetterReplies;
import io.ringstream.home.HomeMessages.RoundStep;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.ViewMemory;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes windows through their steps: it claims their names, binds those that it won, resolves the
 * sets that change, and packs a bundle for the ring. A home that has none of a window's uncached
 * names hears nothing of it.
 */
public final class WindowFeeder {
  static final long TIMEOUT_MILLIS = 20_000;
  private static final long RETRY_MILLIS = 50;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final LabelLookupClient directory;
  private final HomeRelay relay;
  private final long cacheBytes;
  private final Map<Long, FeederCache> caches = new TreeMap<>();

  /**
   * What all windows of one round share.
   *
   * @param watermark the first at which a question may see the round's links
   * @param retired sets are resolved through this many stages
   * @param attempt null below feature level 3
   */
  public record Context(
      RingEpochId ringEpoch, int era, long watermark, int retired, @Nullable Attempt attempt) {}

  public WindowFeeder(LoopRpc endpoint, MetadataCache metadataCache, long cacheBytes) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.directory = new LabelLookupClient(endpoint, metadataCache, true);
    this.relay = new HomeRelay(endpoint);
    this.cacheBytes = cacheBytes;
    metadataCache.watch(endpoint.loop(), this::follow);
  }

  /**
   * It must be called on the endpoint's loop. It declines only before it has claimed anything, and
   * its result never fails.
   *
   * @param route null if requests go straight to the homes
   */
  public CompletableFuture<WindowOutcome> feed(
      Context context, Bundle contracted, @Nullable GridRoute route) {
    ForestGeneration generation =
        metadataCache
            .metadata()
            .forests()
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
    cache.follow(RoundOrigin.of(generation), generation.directory().retired());
    if (!cache.enter(context)) {
      throw RpcException.declined("that attempt is over");
    }
    var exchange = new Exchange(context, generation, cache, contracted, route);
    exchange.claim();
    return exchange.outcome;
  }

  private void follow(ClusterMetadata metadata) {
    for (long id : List.copyOf(caches.keySet())) {
      metadata
          .forests()
          .generation(id)
          // A view's new ring epoch may have another amount of memory.
          .filter(it -> !it.isOfView() || requireNonNull(caches.get(id)).isOf(it.ringEpochId()))
          .ifPresentOrElse(
              generation ->
                  requireNonNull(caches.get(id))
                      .follow(RoundOrigin.of(generation), generation.directory().retired()),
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

    private final HomeGrid grid;
    private final @Nullable Attempt attempt;
    private final @Nullable GridRoute route;
    private WindowOutcome.@Nullable Sums sums;
    private int steps;
    private boolean boundTwice;
    private int requests;
    private int lastHome = RpcException.NOBODY;
    private long lateMillis;
    private Straggler straggler = Straggler.NONE;
    private final long beganMillis = endpoint.loop().nowMillis();
    private long claimedMillis;
    private long boundMillis;

    Exchange(
        Context context,
        ForestGeneration generation,
        FeederCache cache,
        Bundle contracted,
        @Nullable GridRoute route) {
      this.context = context;
      this.cache = cache;
      this.route = route;
      HomeRoutes homes = HomeRoutes.of(context.attempt(), generation);
      this.grid = new HomeGrid(homes);
      this.router = new HomeRouter(homes);
      this.attempt = Attempt.forHomes(context.attempt());
      this.stages = WindowSets.stages(generation, context.retired());
      this.window =
          new Window(
              contracted, new WindowSets(cache.sets, context.retired(), contracted.labels()));
      this.claims = new WindowClaims(window, cache, router);
    }

    void claim() {
      exchange(
          this::claimAt,
          replies -> {
            lastHome = replies.lastNode();
            lateMillis = replies.lateMillis();
            for (int home = 0; home < router.homes(); home++) {
              claims.acceptClaimed(home, replies.states().get(home));
            }
            claimedMillis = endpoint.loop().nowMillis();
            bind(true);
          });
    }

    private Letter claimAt(int home) {
      byte[] names = claims.claims(home);
      var request =
          new ClaimNames(context.ringEpoch(), context.era(), context.watermark(), names, attempt);
      return new Letter(router.node(home), names.length == 0 ? null : request, null);
    }

    /**
     * The sets that are known so far are looked up with the binds, at no further request. On the
     * grid, a first bind never waits for a leaf, whose own window may need the same reply.
     */
    private void bind(boolean leavesWait) {
      boolean isLast = window.place(leavesWait) && !(leavesWait && route != null);
      var lookup = new SetLookup();
      int[][] pending = new int[router.homes()][];
      Arrays.setAll(pending, home -> claims.pending(home, isLast));
      byte[][] binds = new byte[router.homes()][];
      Arrays.setAll(binds, attempt == null ? claims::takeBindsAsAtLevelTwo : claims::takeBinds);
      RoundPlan plan = route == null ? null : route.plan();
      GrowthOffers offers =
          steps == 1 && plan != null && plan.sumsGrowths()
              ? new GrowthOffers(window, router)
              : null;
      exchange(
          home ->
              bindAt(
                  home,
                  binds[home],
                  pending[home],
                  lookup,
                  offers == null ? null : offers.at(home)),
          replies -> {
            for (int home = 0; home < pending.length; home++) {
              claims.accept(pending[home], replies.states().get(home).states());
            }
            if (offers != null) {
              offers.accept(replies);
              sums = offers.sums();
            }
            boolean homesAnswer = lookup.accept(replies);
            if (isLast) {
              boundMillis = endpoint.loop().nowMillis();
              resolveAtHomes(homesAnswer);
            } else {
              bind(false);
            }
          });
    }

    private Letter bindAt(
        int home, byte[] binds, int[] pending, SetLookup lookup, byte @Nullable [] growths) {
      byte[] standbyBinds = claims.takeStandbyBinds(home, context.watermark());
      long[] sets = HomeRouter.select(lookup.labels, lookup.byHome[home]);
      var request =
          new BindNames(
              context.ringEpoch(),
              context.era(),
              binds,
              claims.entriesOf(pending),
              sets,
              context.retired(),
              growths,
              standbyBinds,
              attempt);
      return new Letter(
          router.node(home),
          null,
          binds.length + pending.length + sets.length == 0
                  && growths == null
                  && standbyBinds == null
              ? null
              : request);
    }

    /** It leaves a few labels to the directory, which any replica serves, and in half the hops. */
    private void resolveAtHomes(boolean homesAnswer) {
      var lookup = new SetLookup();
      if (route == null || !homesAnswer || lookup.labels.length <= grid.columns()) {
        resolve();
      } else {
        exchange(
            home -> bindAt(home, new byte[0], new int[0], lookup, null),
            replies -> resolveAtHomes(lookup.accept(replies)));
      }
    }

    /** A lookup changes nothing, so it is repeated until it succeeds or the attempt is over. */
    private void resolve() {
      long[] labels = window.sets.nextLookup(window.neededSets());
      if (labels.length == 0 || stages.isEmpty()) {
        finish();
        return;
      }
      endpoint
          .loop()
          .when(
              directory
                  .avoiding(Attempt.outOf(context.attempt()))
                  .lookUp(context.ringEpoch().generation(), labels, stages),
              found ->
                  goOn(
                      () -> {
                        window.sets.accept(found, _ -> true);
                        resolve();
                      }),
              _ -> endpoint.loop().after(RETRY_MILLIS, () -> goOn(this::resolve)));
    }

    private void finish() {
      var bundle = new WindowBundleBuilder();
      int joins = window.addTo(bundle);
      int blocks = bundle.blocks() + (sums == null ? 0 : sums.blocks());
      byte[] bytes = bundle.isEmpty() ? new byte[0] : bundle.finish();
      var took =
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
              boundTwice,
              lastHome,
              lateMillis,
              took,
              route == null || route.plan() == null ? null : straggler,
              sums));
    }

    private void exchange(IntFunction<Letter> letterFor, Consumer<LetterReplies> replied) {
      List<Letter> letters = IntStream.range(0, router.homes()).mapToObj(letterFor).toList();
      CompletableFuture<LetterReplies> sent;
      int homes = (int) letters.stream().filter(not(Letter::hasNothing)).count();
      int step = steps++;
      boundTwice |= step == 2 && homes > grid.columns();
      if (route == null || (step >= route.commonSteps() && homes <= grid.columns())) {
        requests += homes;
        sent = relay.sendDirectly(letters);
      } else {
        requests += requestsOfExchange(route);
        sent =
            relay.send(
                grid,
                route,
                new RoundStep(
                    context.ringEpoch(), route.round(), step, step < route.commonSteps(), attempt),
                letters);
      }
      Consumer<LetterReplies> accept =
          replies -> {
            if (replies.failed()) {
              outcome.complete(WindowOutcome.failedAt(replies.lastNode()));
            }
            straggler =
                straggler
                    .orLater(replies.sender())
                    .orLater(new Straggler(replies.lastNode(), replies.lateMillis()));
            goOn(() -> replied.accept(replies));
          };
      if (sent.isDone()) {
        accept.accept(sent.resultNow());
      } else {
        endpoint.loop().when(sent, accept, outcome::completeExceptionally);
      }
    }

    /** This window's share of the requests that an exchange takes, over all nodes. */
    private int requestsOfExchange(GridRoute way) {
      RoundPlan plan = way.plan();
      return plan == null || plan.hubs() == null
          ? 2 * grid.columns() / way.nodeWindows()
          : 1 + grid.columns() / plan.rowWindows() + grid.homes() / plan.windows();
    }

    private void goOn(Runnable step) {
      if (!cache.enter(context)) {
        outcome.complete(WindowOutcome.failedAt(RpcException.NOBODY));
      } else if (!outcome.isDone()) {
        step.run();
      }
    }

    /** Labels that go along with binds. Those whose home lacks a stage are looked up later. */
    private final class SetLookup {
      final long[] labels;
      final int[][] byHome;

      SetLookup() {
        this.labels = stages.isEmpty() ? new long[0] : window.sets.nextLookup(window.neededSets());
        this.byHome = router.byHome(labels, IntStream.range(0, labels.length / 2).toArray());
      }

      /** Returns whether all homes could answer. */
      boolean accept(LetterReplies replies) {
        var found = new LabelLookupResults(labels.length / 2);
        var answered = new BitSet();
        for (int home = 0; home < byHome.length; home++) {
          byte[] entries = replies.states().get(home).sets();
          if (entries != null) {
            found.merge(entries, byHome[home], stages);
            IntStream.of(byHome[home]).forEach(answered::set);
          }
        }
        window.sets.accept(found, answered::get);
        return answered.cardinality() == labels.length / 2;
      }
    }
  }
}
