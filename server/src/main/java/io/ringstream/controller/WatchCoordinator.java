package io.ringstream.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Alert;
import io.ringstream.api.Code;
import io.ringstream.api.Identity;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.api.Watch;
import io.ringstream.controller.protocol.WatchMessages;
import io.ringstream.controller.protocol.WatchMessages.Definition;
import io.ringstream.controller.protocol.WatchMessages.DeleteWatch;
import io.ringstream.controller.protocol.WatchMessages.GetPrefixes;
import io.ringstream.controller.protocol.WatchMessages.GetWatch;
import io.ringstream.controller.protocol.WatchMessages.ListWatches;
import io.ringstream.controller.protocol.WatchMessages.Prefixes;
import io.ringstream.controller.protocol.WatchMessages.PutWatch;
import io.ringstream.controller.protocol.WatchMessages.ReadAlerts;
import io.ringstream.controller.protocol.WatchMessages.SetPrefixes;
import io.ringstream.controller.protocol.WatchMessages.Watches;
import io.ringstream.controller.rename.RenamingGuard;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.fair.TokenBuckets;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.Author;
import io.ringstream.watch.AlertLog;
import io.ringstream.watch.FoundEntities;
import io.ringstream.watch.GroupLookup;
import io.ringstream.watch.GroupRule;
import io.ringstream.watch.ListPatterns;
import io.ringstream.watch.StoredAlert;
import io.ringstream.watch.StoredWatch;
import io.ringstream.watch.WatchChangeBarrier;
import io.ringstream.watch.WatchEnvironment;
import io.ringstream.watch.WatchLists;
import io.ringstream.watch.WatchLog;
import io.ringstream.watch.WatchLogRecord;
import io.ringstream.watch.WatchState;
import io.ringstream.watch.Webhook;
import io.ringstream.watch.WebhookDispatcher;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of the active controller that owns watches. It serves users' requests, and lets the
 * evaluator and the webhook dispatcher append to the controller's log.
 */
final class WatchCoordinator implements WatchLog {
  private static final long WARN_AFTER_MILLIS = 10_000;
  private static final long HELD_UP_MILLIS = 120_000;
  private static final String UNCHECKED =
      "It was removed or narrowed while its forest gave no answers, so its last matches may have raised no alert.";
  private static final long FULL_LOG_PAUSE_MILLIS = 100;
  private static final int MAX_WEBHOOK_WARNINGS = 10;

  /** An analyst may replace every watch twice over at once. */
  static final int BURST_OF_CHANGES = 2_000;

  static final long CHANGE_EVERY_MILLIS = 3_000;

  private final CommitBatcher rounds;
  private final TokenBuckets quotas;
  private final LongReadPacer longReads;
  private final ChangeFence fence;
  private final LongSupplier doubtfulMillis;
  private final LongSupplier freeDiskBytes;
  private final WatchUploadPlanner planner;
  private final EventLoop loop;
  private final GroupLookup lookup;
  private final AlertLog.Files alertFiles;
  private final WatchEvaluators evaluators;
  private final WebhookDispatcher dispatcher;
  private final WatchSwitchGuard switchGuard;
  private final WatchedViewWaits viewWaits;
  private final WatchWriteQueue writes;
  private final WatchExpiries expiries;
  private final RenamingGuard renamings;
  private @Nullable WatchState dispatched;

  /** By watch, the end of its latest removal that is still unanswered. */
  private final Map<String, CompletableFuture<?>> removals = new HashMap<>();

  WatchCoordinator(
      CommitBatcher rounds,
      ChangeFence fence,
      EventLoop loop,
      InstantSource calendar,
      LongSupplier doubtfulMillis,
      WatchEnvironment world,
      long memoryBytes,
      LongSupplier freeDiskBytes,
      WatchSwitchGuard.RingHealth rings) {
    this.rounds = rounds;
    this.longReads = new LongReadPacer(loop::nowMillis);
    this.quotas = new TokenBuckets(BURST_OF_CHANGES, CHANGE_EVERY_MILLIS, loop::nowMillis);
    this.fence = fence;
    this.doubtfulMillis = doubtfulMillis;
    this.freeDiskBytes = freeDiskBytes;
    this.planner = new WatchUploadPlanner(calendar, world.random(), memoryBytes);
    this.loop = loop;
    this.lookup = world.lookup();
    this.alertFiles = world.alertFiles();
    BiPredicate<WatchState, String> fits = (state, id) -> WatchRoom.fits(state, id, memoryBytes);
    this.evaluators =
        new WatchEvaluators(
            rounds, this, rings.isLost(), world, new FoundEntities(fits), loop, calendar);
    this.dispatcher =
        new WebhookDispatcher(
            this,
            world.sender(),
            alertFiles,
            alert -> forPost(alert, world, calendar),
            loop,
            calendar);
    this.renamings =
        new RenamingGuard(
            world.renamings(),
            WatchRoom.within(memoryBytes),
            loop,
            world.background(),
            rounds.state().metadata(),
            rounds.state().watches());
    this.switchGuard =
        new WatchSwitchGuard(rounds, evaluators, renamings.follower(), rings, world.lookup(), loop);
    this.viewWaits = new WatchedViewWaits(evaluators, switchGuard, WARN_AFTER_MILLIS);
    this.writes = new WatchWriteQueue(switchGuard::afterThaw);
    this.expiries = new WatchExpiries(evaluators, calendar, doubtfulMillis);
    loop.execute(this::committed);
  }

  /** {@code leader} throws unless this node leads. */
  static void serve(LoopRpc endpoint, Supplier<WatchCoordinator> leader) {
    endpoint.serve(PutWatch.class, request -> leader.get().put(request));
    endpoint.serve(DeleteWatch.class, request -> leader.get().delete(request));
    endpoint.serve(SetPrefixes.class, request -> leader.get().setPrefixes(request));
    endpoint.serve(ListWatches.class, _ -> leader.get().list());
    endpoint.serve(GetWatch.class, get -> leader.get().definition(get));
    endpoint.serve(GetPrefixes.class, _ -> leader.get().read(all -> new Prefixes(all.prefixes())));
    endpoint.serve(ReadAlerts.class, page -> leader.get().alerts(page));
  }

  @Override
  public View view() {
    ControllerState state = rounds.state();
    return new View(
        state.watches(),
        state.metadata().key(),
        state.metadata().forests().serving().id(),
        state.metadata().forests().serving().ringEpoch(),
        state.ledger().ringWatermark(),
        state.ledger().watermark());
  }

  @Override
  public CompletableFuture<?> commit(Function<WatchState, List<WatchLogRecord>> changes) {
    WatchState state = rounds.state().watches();
    boolean mustWait =
        state.alerts().isFull()
            || (lacksDiskForAlerts()
                && changes.apply(state).stream().anyMatch(WatchLogRecord::raisesAlerts));
    if (mustWait && !hasEnded()) {
      return loop.pause(FULL_LOG_PAUSE_MILLIS).thenCompose(_ -> commit(changes));
    }
    return decide(
        pendingState -> changes.apply(pendingState.watches()).forEach(pendingState::change),
        _ -> true);
  }

  /** The controller's log cannot wait for room, so the alerts wait before they enter it. */
  private boolean lacksDiskForAlerts() {
    return freeDiskBytes.getAsLong() < rounds.state().watches().alerts().diskBytesToGrow();
  }

  @Override
  public long doubtfulMillis() {
    return doubtfulMillis.getAsLong();
  }

  @Override
  public CompletableFuture<?> confirmLeadership() {
    return read(_ -> true);
  }

  @Override
  public boolean hasEnded() {
    return rounds.hasEnded();
  }

  void committed() {
    evaluators.wake();
    if (dispatched != rounds.state().watches() && !hasEnded()) {
      dispatched = rounds.state().watches();
      dispatcher.wake();
    }
  }

  WatchSwitchGuard switchGuard() {
    return switchGuard;
  }

  WatchExpiries expiries() {
    return expiries;
  }

  /** See {@link RenamingGuard#prepare}. */
  CompletableFuture<?> prepareRenaming(UnaryOperator<ClusterMetadata> change) {
    return renamings.prepare(rounds.state(), change);
  }

  /** By the clock that dates the setting of a watch. */
  long nowMillis() {
    return planner.calendar().millis();
  }

  RenamingGuard renamings() {
    return renamings;
  }

  List<String> warnings() {
    WatchState state = rounds.state().watches();
    var warnings = new ArrayList<String>();
    if (evaluators.stalledMillis() >= WARN_AFTER_MILLIS) {
      warnings.add(
          "Watches have not been checked for %d s, because a ring or a shard gives no fresh answers. Their alerts will come late."
              .formatted(evaluators.stalledMillis() / 1_000));
    }
    if (evaluators.links().hasUnreadNames() && evaluators.links().isReadingHistory()) {
      warnings.add(
          "The stored links are being searched for newly watched names. Until that ends, alerts about older links come late, and cuts wait.");
    }
    warnings.addAll(viewWaits.warnings(state));
    warnings.addAll(renamings.warnings(rounds.state().metadata()));
    warnings.addAll(WatchLimitWarnings.of(rounds.state().metadata(), state));
    warnings.addAll(UnwatchableViews.watchedIn(rounds.state().metadata(), state));
    if (holdsUpAJob()) {
      warnings.add(
          "A job waits until the watches can be checked. If the ring cannot be repaired, remove them (%s) with --abandon-alerts: the job then goes ahead, and their alerts that are due are never raised."
              .formatted(WatchedViewWaits.named(evaluators.stalledOutsideViews(HELD_UP_MILLIS))));
    }
    if (lacksDiskForAlerts()) {
      warnings.add(
          "New alerts wait, because the disks of the controller's members have no room for them: free some space, or remove the watches that raise so many with --abandon-alerts and order a cut.");
    } else if (state.alerts().isFull()) {
      warnings.add(
          "New alerts wait until the nodes have written older ones to their disks. If that lasts, free some space or raise disk-limit.");
    }
    if (state.firstUndelivered() < state.alerts().newest() - AlertLog.MAX_KEPT_ALERTS / 2) {
      warnings.add(
          "A webhook is over two million alerts behind, and only the newest four million are kept for it. Mend it, or remove it.");
    }
    if (state.alerts().isShortened()) {
      warnings.add(
          "Only the alerts from number %d on are kept, because an earlier release had no room for their long names."
              .formatted(state.alerts().oldest()));
    }
    state.watches().keySet().stream()
        .filter(id -> dispatcher.error(id) != null)
        .limit(MAX_WEBHOOK_WARNINGS)
        .map(
            id ->
                "The webhook of the watch %s fails: %s. Its alerts are kept, and will be posted again."
                    .formatted(id, dispatcher.error(id)))
        .forEach(warnings::add);
    return warnings;
  }

  CompletableFuture<Watch.Saved> put(PutWatch stated) {
    StoredWatch replaced = rounds.state().watches().watches().get(stated.id());
    PutWatch request =
        rounds.state().metadata().featureLevel() < FeatureLevels.THIRD
            ? stated
            : stated.with(stated.lists().keepingAlertedOf(replaced));
    WatchChangeBarrier barrier = barrierFor(request.id(), request.lists());
    // No quota counts a request that changes nothing, so such requests could overtake every
    // removal.
    CompletableFuture<?> removal = removals.getOrDefault(request.id(), completedFuture(true));
    Supplier<CompletableFuture<Boolean>> attempt =
        () ->
            read(state -> {
                  requireView(rounds.state().metadata(), request);
                  return planner
                      .during(rounds.state().metadata().restore(), request.author())
                      .changesFor(request, state, rounds.state().metadata().featureLevel());
                })
                .thenCompose(
                    changes ->
                        changes.isEmpty() && !removal.isDone()
                            ? completedFuture(false)
                            : commitInOrder(request, changes, barrier));
    return writes
        .submit(
            request.by(),
            request.lists().bytes(),
            attempt,
            () -> removal.isDone() ? barrier.check() : removal)
        .thenApply(_ -> saved(request));
  }

  /** Gives false if the watch must be checked first. */
  private CompletableFuture<Boolean> commitInOrder(
      PutWatch request, List<WatchLogRecord> changes, WatchChangeBarrier barrier) {
    if (changes.isEmpty()) {
      // Even a request that changes nothing must overtake the earlier ones.
      return decide(by(request.author(), _ -> {}), _ -> true);
    }
    requireQuota(request.author());
    if (!barrier.isOpen()) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> done = completedFuture(true);
    for (WatchLogRecord change : changes) {
      Consumer<NextControllerState> decision =
          pendingState -> {
            requireView(pendingState.metadata(), request);
            requireOwnUpload(pendingState, changes.subList(0, changes.indexOf(change)));
            StoredWatch old = pendingState.watches().watches().get(request.id());
            String owner = old == null ? request.by() : old.owner();
            request.author().requireMayChange("watch", request.id(), owner);
            if (change instanceof WatchLogRecord.Put put) {
              set(pendingState, request, put, old);
            } else {
              pendingState.change(change);
            }
          };
      done =
          done.thenCompose(
              _ ->
                  change instanceof WatchLogRecord.Put
                      ? decideIfChecked(
                          barrier, request.lists().forest(), by(request.author(), decision))
                      : decide(preparing(request.author(), decision), _ -> true));
    }
    return done;
  }

  private void set(
      NextControllerState pendingState,
      PutWatch request,
      WatchLogRecord.Put put,
      @Nullable StoredWatch old) {
    if (request.lists().readsLinks() || ListPatterns.of(request.lists()).all().size() > 0) {
      switchGuard.admitSearch(
          request.by(), () -> old == null || old.needsSearchFor(request.lists(), put.atMillis()));
    }
    pendingState.change(put);
    expiries.afterPut(pendingState, request.id(), request.lists(), old);
    pendingState.audit().record(request.by(), "watch.set", request.id(), detail(request));
    if (!put.owner().equals(old == null ? request.by() : old.owner())) {
      pendingState.audit().record(request.by(), "watch.given", request.id(), put.owner());
    }
    quotas.charge(request.by(), 1);
  }

  private static void requireView(ClusterMetadata metadata, PutWatch request) {
    String view = request.lists().view();
    if (view != null && !metadata.forests().views().containsKey(view)) {
      throw new Refusal(Code.NOT_FOUND, "There is no view " + view + ".");
    }
    if (view != null && !WatchUploadPlanner.isRestoring(metadata.restore(), request.author())) {
      UnwatchableViews.requireWatchable(view, metadata.forests().view(view));
    }
  }

  /** Every change stays in the audit log for good. */
  private void requireQuota(Author author) {
    if (author.role() != Token.Role.ADMIN && quotas.waitMillis(author.name()) > 0) {
      throw new Refusal(
          Code.BACKPRESSURE,
          "%s has changed watches too often. It may make one change every %d s."
              .formatted(Identity.describe(author.name()), CHANGE_EVERY_MILLIS / 1_000));
    }
  }

  private WatchChangeBarrier barrierFor(String id, @Nullable WatchLists next) {
    WatchLog log =
        next == null ? this : evaluators.logOf(next.forest(), () -> rounds.state().watches());
    return new WatchChangeBarrier(id, next, log, evaluators, lookup, loop);
  }

  /** An alert or a job that is committed first can void the checks, and this then gives false. */
  private CompletableFuture<Boolean> decideIfChecked(
      WatchChangeBarrier barrier, String forest, Consumer<NextControllerState> decision) {
    var decided = new AtomicBoolean();
    Consumer<NextControllerState> ifPermitted =
        pendingState ->
            barrier
                .permit(
                    pendingState.watches(),
                    WatchEvaluators.generationOf(pendingState.metadata(), forest))
                .ifPresent(
                    endedMatches -> {
                      decision.accept(pendingState);
                      endedMatches.forEach(pendingState::change);
                      decided.set(true);
                    });
    return switchGuard.afterThaw().thenCompose(_ -> decide(ifPermitted, _ -> decided.get()));
  }

  /**
   * A node can lose and regain leadership without noticing, and another leader may have uploaded
   * meanwhile.
   */
  private static void requireOwnUpload(
      NextControllerState pendingState, List<WatchLogRecord> earlier) {
    List<byte[]> parts = pendingState.watches().upload();
    for (int i = 0; i < earlier.size(); i++) {
      if (i >= parts.size()
          || !Arrays.equals(parts.get(i), ((WatchLogRecord.Upload) earlier.get(i)).bytes())) {
        throw Refusal.unavailable("The active controller changed. Send it again.");
      }
    }
  }

  private static String detail(PutWatch request) {
    String url = request.url();
    GroupRule rule = request.lists().groups();
    return (rule == null
            ? request.lists().names() + " names"
            : rule.isBySize() ? "groups of " + rule.minSize() + " or more" : "one group")
        + (url == null ? "" : Watch.AUDIT_WEBHOOK + Webhook.originOf(url));
  }

  /**
   * Any analyst may set any watch, so knowing the URL must not be enough to learn the secret. Its
   * owner gets it every time, because the first reply may have been lost.
   */
  private Watch.Saved saved(PutWatch request) {
    StoredWatch watch = find(rounds.state().watches(), request.id());
    Webhook webhook = watch.webhook();
    String secret =
        webhook != null && request.by().equals(webhook.secretOwner()) ? webhook.secret() : null;
    return new Watch.Saved(summary(watch), secret);
  }

  /**
   * A job may be the only remedy for a forest that gives no answers, as on full disks. Whether it
   * is worth the alerts that are due is for a user to decide, so an ordinary removal never does.
   */
  private boolean holdsUpAJob() {
    return !evaluators.stalledOutsideViews(HELD_UP_MILLIS).isEmpty()
        && rounds.state().metadata().jobs().current().isPresent();
  }

  CompletableFuture<Watches> delete(DeleteWatch request) {
    String forest = rounds.state().watches().forestOf(request.id());
    boolean isUnchecked =
        request.abandonsAlerts()
            && (holdsUpAJob() || (forest != null && viewWaits.isAwaited(forest)));
    Consumer<NextControllerState> deletion =
        pendingState -> {
          StoredWatch watch = pendingState.watches().watches().get(request.id());
          if (watch != null) {
            request.author().requireMayChange("watch", watch.id(), watch.owner());
            requireQuota(request.author());
            pendingState.change(new WatchLogRecord.Delete(request.id()));
            quotas.charge(request.by(), 1);
            pendingState.audit().record(request.by(), "watch.removed", request.id(), "");
            if (isUnchecked) {
              pendingState
                  .audit()
                  .record(request.by(), "watches.unchecked", request.id(), UNCHECKED);
            }
          }
        };
    Consumer<NextControllerState> decision = by(request.author(), deletion);
    WatchChangeBarrier barrier = barrierFor(request.id(), null);
    Supplier<CompletableFuture<Boolean>> attempt =
        () ->
            isUnchecked
                ? decide(decision, _ -> true)
                : decideIfChecked(barrier, Forest.MAIN_VIEW, decision);
    CompletableFuture<?> removal = writes.submit(request.by(), 0, attempt, barrier::check);
    CompletableFuture<?> ended = removal.handle((_, _) -> true);
    removals.put(request.id(), ended);
    return removal
        .whenComplete((_, _) -> removals.remove(request.id(), ended))
        .thenApply(_ -> summaries(view().state()));
  }

  CompletableFuture<Prefixes> setPrefixes(SetPrefixes request) {
    Consumer<NextControllerState> change =
        pendingState -> {
          if (!pendingState.watches().prefixes().equals(request.prefixes())) {
            String origins =
                request.prefixes().stream().map(Webhook::originOf).collect(Collectors.joining(" "));
            pendingState.change(new WatchLogRecord.SetPrefixes(request.prefixes()));
            pendingState.audit().record(request.by(), "webhook-prefixes.set", "", origins);
          }
        };
    return decide(by(request.author(), change), state -> new Prefixes(state.prefixes()));
  }

  private CompletableFuture<Watches> list() {
    return read(this::summaries);
  }

  private Watches summaries(WatchState state) {
    return new Watches(state.watches().values().stream().map(this::summary).toList());
  }

  private CompletableFuture<Definition> definition(GetWatch request) {
    return read(
        state -> {
          StoredWatch watch = find(state, request.id());
          long bytes = watch.lists().bytes() + (long) Integer.BYTES * watch.lists().names();
          if (bytes > request.maxBytes()) {
            return new Definition(bytes, null, null, watch.owner());
          }
          longReads.charge(bytes);
          return new Definition(bytes, watch.lists(), watch.webhook(), watch.owner());
        });
  }

  private CompletableFuture<Alert> forPost(
      StoredAlert alert, WatchEnvironment world, InstantSource calendar) {
    String forest = rounds.state().watches().forestOf(alert.watch());
    long ageMillis = calendar.millis() - alert.at().toEpochMilli();
    return alert.link() == null
        ? world.paths().forPost(alert.shown(Map.of()), forest, ageMillis)
        : world.links().show(evaluators.ringExtent(), List.of(alert)).thenApply(List::getFirst);
  }

  private Watch summary(StoredWatch watch) {
    return watch.summary(
        dispatcher.error(watch.id()), evaluators.isSuspended(watch.lists().forest()));
  }

  private CompletableFuture<WatchMessages.StoredAlerts> alerts(ReadAlerts request) {
    return read(state -> state)
        .thenCompose(
            state ->
                state
                    .alerts()
                    .read(request.after(), request.limit(), alertFiles)
                    .exceptionallyCompose(
                        _ ->
                            failedFuture(
                                Refusal.unavailable(
                                    "These alerts are in a file that no node can read now. Ask again in a moment.")))
                    .thenApply(
                        page -> {
                          var forests = new TreeMap<String, String>();
                          page.forEach(
                              alert -> forests.computeIfAbsent(alert.watch(), state::forestOf));
                          return new WatchMessages.StoredAlerts(
                              page,
                              state.alerts().oldest(),
                              state.alerts().newest(),
                              evaluators.ringExtent(),
                              forests);
                        }));
  }

  private static StoredWatch find(WatchState state, String id) {
    StoredWatch watch = state.watches().get(id);
    if (watch == null) {
      throw new Refusal(Code.NOT_FOUND, "There is no watch " + id + ".");
    }
    return watch;
  }

  private <R> CompletableFuture<R> read(Function<WatchState, R> answer) {
    return hasEnded() ? ended() : rounds.read(state -> answer.apply(state.watches()));
  }

  private Consumer<NextControllerState> by(Author author, Consumer<NextControllerState> decision) {
    return pendingState -> fence.decide(pendingState, author, () -> decision.accept(pendingState));
  }

  private Consumer<NextControllerState> preparing(
      Author author, Consumer<NextControllerState> step) {
    return pendingState -> fence.prepare(pendingState, author, () -> step.accept(pendingState));
  }

  private <R> CompletableFuture<R> decide(
      Consumer<NextControllerState> decision, Function<WatchState, R> answer) {
    return hasEnded()
        ? ended()
        : rounds.pendingRequest(decision, state -> answer.apply(state.watches()));
  }

  private static <R> CompletableFuture<R> ended() {
    return failedFuture(RpcException.unknown("the active controller changed"));
  }
}
