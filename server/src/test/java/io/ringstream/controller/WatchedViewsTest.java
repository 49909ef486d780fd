package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Job;
import io.ringstream.api.View;
import io.ringstream.controller.build.BuildReconciler;
import io.ringstream.controller.build.FoldPlanner;
import io.ringstream.controller.job.CutSearches;
import io.ringstream.controller.job.JobScheduler;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.protocol.ViewMessages.CreateView;
import io.ringstream.controller.protocol.ViewMessages.RefreshView;
import io.ringstream.controller.protocol.WatchMessages.DeleteWatch;
import io.ringstream.controller.protocol.WatchMessages.PutWatch;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.view.ViewReconciler;
import io.ringstream.controller.view.ViewUpdater;
import io.ringstream.forest.ForestTotals;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobAndAuditArchive.Lookup;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.StoredView;
import io.ringstream.metadata.ViewSelection;
import io.ringstream.model.Label;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.service.Author;
import io.ringstream.watch.GroupRule;
import io.ringstream.watch.PackedNameList;
import io.ringstream.watch.StoredAlert;
import io.ringstream.watch.WatchLists;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jobs and changes beside the watch "jewels", in a view whose builds end when the test says so. */
class WatchedViewsTest extends WatchCoordinatorFixture {
  private static final long LONG_MILLIS = 200_000;

  private final NodeLiveness liveness = new NodeLiveness(loop::nowMillis);
  private final JobScheduler jobs =
      new JobScheduler(liveness, rings, _ -> Optional.empty(), loop::nowMillis);
  private final ViewReconciler views =
      new ViewReconciler(
          liveness,
          rings,
          new BuildReconciler(null, liveness, new FoldPlanner(null, rings)),
          this::isLost,
          loop::nowMillis,
          64_000);

  /** For each generation of the view that has been built, whether all entities are in one group. */
  private final Map<Long, Boolean> connected = new HashMap<>();

  private boolean answers = true;
  private long stuckGeneration = -1;

  @BeforeEach
  void watchAViewThatIsBeingBuilt() {
    var view = new CreateView("v", new View.Definition("true", 60L), selection(0), ADMIN);
    decide(state -> ViewUpdater.create(state, view));
    assertThat(watch("intruder")).isCompleted();
    runFor(1_000);
  }

  @Test
  void aCutWaitsForTheFirstBuildAndTheStatusSaysSo() {
    orderCut();
    runFor(LONG_MILLIS);
    assertThat(cutIsDone()).isFalse();
    assertThat(watches.warnings())
        .anySatisfy(it -> assertThat(it).contains("view v", "(jewels)", "--abandon-alerts"));

    endBuild(true);
    endBuild(false);

    assertThat(cutIsDone()).isTrue();
    assertThat(alerts()).containsExactly("intruder");
    assertThat(unchecked()).isEmpty();
  }

  @Test
  void aCutWaitsForALateViewSoThatAMatchWhichItEndsAlertsAgain() {
    endBuild(true);
    orderCut();
    runFor(LONG_MILLIS);
    assertThat(cutIsDone()).isFalse();
    assertThat(rounds.state().ledger().freeze()).isNull();

    endBuild(false);
    assertThat(cutIsDone()).isTrue();
    connected.put(forest().serving().id(), true);
    decide(NextControllerState::nextWatermark);
    runFor(1_000);

    assertThat(alerts()).containsExactly("intruder", "intruder");
    assertThat(unchecked()).isEmpty();
  }

  @Test
  void aCutThatHasWaitedLongStillChecksAHealthyView() {
    endBuild(true);
    orderCut();
    runFor(1_000);
    answers = false;
    decide(NextControllerState::nextWatermark);
    endBuild(false);
    runFor(LONG_MILLIS);
    assertThat(cutIsDone()).isFalse();

    answers = true;
    runFor(10_000);

    assertThat(cutIsDone()).isTrue();
    assertThat(rounds.state().watches().watches().get("jewels").alerted()).isEmpty();
    assertThat(unchecked()).isEmpty();
  }

  @Test
  void aLateViewHoldsUpNoCutIfNoNameHasAlerted() {
    endBuild(false);
    orderCut();
    runFor(LONG_MILLIS);

    assertThat(cutIsDone()).isTrue();
    assertThat(unchecked()).isEmpty();
  }

  @Test
  void aCutWaitsForAWatchOnGroupsUntilItsAlertsAreAbandoned() {
    endBuild(false);
    var lists = WatchLists.onGroups(new GroupRule(null, 0, 5), null);
    assertThat(
            await(watches.put(new PutWatch("large", lists, null, null, null, null, null, ADMIN))))
        .isCompleted();
    orderCut();
    runFor(1_000);
    endBuild(false);

    runFor(LONG_MILLIS);
    assertThat(cutIsDone()).isFalse();
    assertThat(watches.warnings()).anyMatch(it -> it.contains("(large) with --abandon-alerts"));

    while (rounds.state().ledger().freeze() != null) {
      runFor(100);
    }
    assertThat(await(watches.delete(new DeleteWatch("large", true, ADMIN)))).isCompleted();
    runFor(LONG_MILLIS);
    assertThat(cutIsDone()).isTrue();
    assertThat(unchecked()).containsExactly("large");
  }

  @Test
  @ExpectedToFail(
      value = "A refresh waits only 2.5 s for a watch on groups",
      withExceptions = KnownBug.class)
  void aRefreshWaitsForTheLastCheckOfAWatchOnGroups() {
    endBuild(false);
    var lists = WatchLists.onGroups(new GroupRule(null, 0, 5), "v");
    assertThat(
            await(watches.put(new PutWatch("large", lists, null, null, null, null, null, ADMIN))))
        .isCompleted();
    decide(state -> ViewUpdater.refresh(state, new RefreshView("v", "true", selection(60_000))));
    runFor(1_000);

    endBuild(false);

    KnownBug.showsIn(
        () ->
            assertThat(rounds.state().audit())
                .noneMatch(it -> it.action().equals("watches.passed")));
  }

  @Test
  void abandoningTheAlertsLetsTheCutGoAheadAndIsAudited() {
    endBuild(true);
    orderCut();
    runFor(LONG_MILLIS);

    assertThat(await(watches.delete(new DeleteWatch("jewels", true, ADMIN)))).isCompleted();
    runFor(1_000);

    assertThat(cutIsDone()).isTrue();
    assertThat(unchecked()).containsExactly("jewels");
  }

  @Test
  void aNameLeavesTheWatchOnlyOnceTheViewIsReady() {
    assertThat(watch("later")).isCompletedExceptionally();
    assertThat(await(watches.delete(new DeleteWatch("jewels", false, ADMIN))))
        .isCompletedExceptionally();
    assertThat(watch("intruder", "later")).isCompleted();

    endBuild(true);

    assertThat(watch("later")).isCompleted();
    assertThat(alerts()).containsExactly("intruder", "later");
  }

  @Test
  void aCutWaitsUntilAFailedViewHasBeenBuiltAgainAndChecked() {
    failTheView();
    orderCut();
    runFor(LONG_MILLIS);
    assertThat(cutIsDone()).isFalse();
    assertThat(watch("later")).isCompletedExceptionally();
    assertThat(watches.warnings())
        .anySatisfy(it -> assertThat(it).contains("has failed", "(jewels)", "--abandon-alerts"));

    runFor(3 * LONG_MILLIS);
    endBuild(true);
    endBuild(false);

    assertThat(cutIsDone()).isTrue();
    assertThat(alerts()).containsExactly("intruder");
    assertThat(unchecked()).isEmpty();
  }

  @Test
  void theAlertsOfAFailedViewCanBeAbandoned() {
    failTheView();
    orderCut();

    assertThat(await(watches.delete(new DeleteWatch("jewels", true, ADMIN)))).isCompleted();
    runFor(1_000);

    assertThat(cutIsDone()).isTrue();
    assertThat(unchecked()).containsExactly("jewels");
  }

  @Test
  void aViewThatNeverCatchesUpIsCheckedInItsReplacement() {
    endBuild(false);
    stuckGeneration = forest().serving().id();
    decide(NextControllerState::nextWatermark);
    orderCut();
    runFor(LONG_MILLIS);

    endBuild(true);
    endBuild(false);

    assertThat(cutIsDone()).isTrue();
    assertThat(alerts()).containsExactly("intruder");
  }

  @Test
  void aLostViewIsCheckedAtItsOldTimeBeforeItIsRefreshed() {
    endBuild(false);
    decide(state -> ViewUpdater.refresh(state, new RefreshView("v", "true", selection(60_000))));
    runFor(1_000);
    lostGenerations.add(forest().serving().id());
    runFor(1_000);

    endBuild(true);
    assertThat(forest().serving().scope().selection().nowMillis()).isZero();
    endBuild(false);

    assertThat(forest().serving().scope().selection().nowMillis()).isEqualTo(60_000);
    assertThat(alerts()).containsExactly("intruder");
    assertThat(unchecked()).isEmpty();
  }

  @Test
  void eachUserDelaysAWaitingCutByOneMoreSearchAtMost() {
    endBuild(false);
    assertThat(watchWithoutTargets("first", ANALYST)).isCompleted();
    orderCut();
    runFor(LONG_MILLIS);
    decide(NextControllerState::thawRings);

    assertThat(watchWithoutTargets("second", ANALYST)).isCompleted();
    assertThat(watchWithoutTargets("third", ANALYST).exceptionNow())
        .hasMessageContaining("A job waits");
    assertThat(watchWithoutTargets("third", ADMIN)).isCompleted();
  }

  @Test
  void aFailedViewIsBuiltAgainWhenAViewThatWasCreatedLaterIsDropped() {
    failTheView();
    runFor(1_000);
    var other = new CreateView("other", new View.Definition("true", 60L), selection(0), ADMIN);
    decide(state -> ViewUpdater.create(state, other));
    runFor(1_000);
    assertThat(rounds.state().metadata().forests().view("v").failure()).isNotNull();

    decide(state -> state.revise(state.metadata().withoutView("other")));
    runFor(1_000);

    assertThat(rounds.state().metadata().forests().view("v").failure()).isNull();
  }

  @Test
  void aCutMakesRoomThoughAWatchedViewNoLongerFits() {
    connected.put(rounds.state().metadata().forests().serving().id(), false);
    endBuild(false);
    failTheView();
    orderCut();

    runFor(4 * LONG_MILLIS);

    assertThat(unchecked()).isEmpty();
    assertThat(cutIsDone()).isTrue();
  }

  @Test
  void aMatchThatACutEndsInTheMainForestIsEndedInAFailedViewToo() {
    endBuild(true);
    failTheView();
    answers = false;
    orderCut();
    runFor(1_000);
    connected.put(rounds.state().metadata().forests().building().id(), false);
    answers = true;
    runFor(4 * LONG_MILLIS);
    assertThat(cutIsDone()).isTrue();

    endBuild(true);

    assertThat(alerts()).containsExactly("intruder", "intruder");
  }

  @Test
  void aMainForestWithoutTheMutedLinksDoesNotStandInForAView() {
    endBuild(false);
    order(Job.Kind.MUTE);
    runFor(10_000);
    connected.put(rounds.state().metadata().forests().serving().id(), false);
    failTheView();
    orderCut();

    runFor(LONG_MILLIS);

    assertThat(rounds.state().metadata().jobs().all())
        .extracting(JobRecord::hasEnded)
        .containsExactly(true, false);
  }

  @Test
  @ExpectedToFail(
      value = "A cut waits for a watched view without room, if the main forest connects its names",
      withExceptions = KnownBug.class)
  void aCutMakesRoomThoughOnlyAViewThatNoLongerFitsKeepsTheNamesApart() {
    endBuild(false);
    failTheView();
    orderCut();

    runFor(4 * LONG_MILLIS);

    assertThat(unchecked()).isEmpty();
    assertThat(rounds.state().ledger().freeze()).isNull();
    KnownBug.showsIn(() -> assertThat(cutIsDone()).isTrue());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          true;  time >= now - duration('2h') && time < now - duration('1h')
          true;  kind == 'dns' && !(time < now - duration('2h') || received > now)
          true;  now - time > duration('1h') && now - time < duration('2h')
          true;  (time < now) != (time < now - duration('1h'))
          true;  now.getHours() == 3
          true;  time.getHours() == now.getHours()
          false; time >= now - duration('1h') && time < timestamp('2030-01-01T00:00:00Z')
          false; now - time < (kind == 'dns' ? duration('1h') : duration('2h'))
          false; time < now - duration('1h')
          false; sensor == 'snow'
          """)
  void aViewThatCouldLeapOverAMatchTakesNoWatch(boolean isRefused, String where) {
    var view = new CreateView("window", new View.Definition(where, 60L), selection(0), ADMIN);
    decide(state -> ViewUpdater.create(state, view));
    var names = PackedNameList.of(List.of("bad"));
    var lists = new WatchLists(names, names, "window", null, null);

    var reply = await(watches.put(new PutWatch("w", lists, null, null, null, null, null, ADMIN)));

    if (isRefused) {
      assertThat(reply.exceptionNow()).hasMessageContaining("both enter and leave the view window");
    } else {
      assertThat(reply).isCompleted();
    }
  }

  private CompletableFuture<?> watchWithoutTargets(String id, Author author) {
    var lists = new WatchLists(PackedNameList.of(List.of("bad")), null);
    return await(watches.put(new PutWatch(id, lists, null, null, null, null, null, author)));
  }

  private CompletableFuture<?> watch(String... names) {
    var lists =
        new WatchLists(
            PackedNameList.of(List.of(names)),
            PackedNameList.of(List.of("vault")),
            "v",
            null,
            null);
    return await(watches.put(new PutWatch("jewels", lists, null, null, null, null, null, ADMIN)));
  }

  private void failTheView() {
    StoredView failed = rounds.state().metadata().forests().view("v").failed("No room.");
    decide(state -> state.revise(state.metadata().withView("v", failed, Forest.NONE)));
  }

  private void report(ForestGeneration generation) {
    boolean isStuck = generation.id() == stuckGeneration;
    rings.heard(
        generation.ringEpochId(),
        stuckGeneration < 0 || isStuck ? generation.base() : baseOf(1_000_000).checkpoint(),
        watermark() - (isStuck ? 1 : 0));
  }

  private static ForestBase baseOf(long links) {
    var totals = new ForestTotals(1, 2, 2, 0, 1, List.of(2L));
    return new ForestBase(new long[] {links}, 2, new JobMatchCounts(1, 0, 0), totals, 1);
  }

  private void orderCut() {
    order(Job.Kind.CUT);
  }

  private void order(Job.Kind kind) {
    var spec = new JobSpec(kind, "c", "true", selection(0).formula(), null, "root", 0);
    var order = new SubmitJob(spec, Map.of(), new Lookup(Integer.MAX_VALUE, null), ADMIN, null);
    decide(state -> jobs.place(state, order));
  }

  private void endBuild(boolean connectsAll) {
    ForestGeneration building = forest().building();
    decide(
        state ->
            state.revise(
                state.metadata().with(building.with(building.directory().withBase(baseOf(0))))));
    connected.put(building.id(), connectsAll);
    runFor(10_000);
  }

  private void runFor(long millis) {
    WatchSwitchGuard guard = watches.switchGuard();
    for (long end = loop.nowMillis() + millis; loop.nowMillis() < end; loop.runFor(100)) {
      rounds.state().metadata().forests().generations().stream()
          .filter(it -> !it.isOfView() || connected.containsKey(it.id()))
          .forEach(this::report);
      decide(
          state -> {
            guard.reconcile(state);
            CutSearches.findALink(jobs, state);
            jobs.reconcile(state, guard);
            views.reconcile(state, building -> guard.prepareRefresh(state, building));
          });
      rings.committed(rounds.state());
    }
  }

  private static ViewSelection selection(long nowMillis) {
    return new ViewSelection(PredicateCompiler.compile("true", Instant.EPOCH), nowMillis);
  }

  private Forest forest() {
    return rounds.state().metadata().forests().forest("v");
  }

  private boolean cutIsDone() {
    return rounds.state().metadata().jobs().all().getLast().state() instanceof JobRecord.Done;
  }

  private List<String> alerts() {
    return rounds.state().watches().alerts().after(0, 100).stream().map(StoredAlert::a).toList();
  }

  private List<String> unchecked() {
    return rounds.state().audit().stream()
        .filter(entry -> entry.action().equals("watches.unchecked"))
        .map(AuditEntry::subject)
        .toList();
  }

  @Override
  public CompletableFuture<Groups> find(long generation, List<Label> entities) {
    if (!answers || generation == stuckGeneration) {
      return CompletableFuture.failedFuture(RpcException.declined("the ring is full"));
    }
    // Unless a test says otherwise, the main forest connects everything.
    return loop.pause(1)
        .thenApply(_ -> groupsOf(entities, connected.getOrDefault(generation, true)));
  }
}
