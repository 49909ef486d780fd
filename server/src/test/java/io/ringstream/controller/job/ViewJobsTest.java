package io.ringstream.controller.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Job;
import io.ringstream.api.View;
import io.ringstream.controller.build.BuildReconciler;
import io.ringstream.controller.build.FoldPlanner;
import io.ringstream.controller.protocol.ControllerMessages.ReportTaggingCount;
import io.ringstream.controller.protocol.ViewMessages.CreateView;
import io.ringstream.controller.protocol.ViewMessages.RefreshView;
import io.ringstream.controller.protocol.ViewMessages.ReportFailedRefresh;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.view.ViewDescriptions;
import io.ringstream.controller.view.ViewReconciler;
import io.ringstream.controller.view.ViewUpdater;
import io.ringstream.forest.ForestTotals;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.ViewSelection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the controller decides about views, with builds and rings played by the test. */
class ViewJobsTest extends JobQueueFixture {
  /** Each share then holds 4,000 entities. */
  private static final long FILTER_CACHE_BYTES = 64_000;

  private final BuildReconciler builds =
      new BuildReconciler(null, liveness, new FoldPlanner(null, ring));
  private final ViewReconciler views =
      new ViewReconciler(liveness, ring, builds, _ -> false, () -> nowMillis, FILTER_CACHE_BYTES);

  @Test
  void aCutWaitsForAViewWhichThenSwitchesAtItsWatermark() {
    ready("v", "true");
    runUntilOnlyViewsAreLeft(cut("c", "src == 'a'"));
    assertThat(job("c").hasEnded()).isFalse();

    long next = forest("v").building().id();
    build("v", 1, 0);
    step();

    assertThat(forest("v").serving().id()).isEqualTo(next);
    assertThat(forest("v").serving().floor()).isEqualTo(watermarkOf("c"));
  }

  @Test
  void aViewThatIsOverAMinuteLateReturnsToBuildingAndKeepsItsBuild() {
    ready("v", "true");
    runUntilOnlyViewsAreLeft(cut("c", "src == 'a'"));
    long next = forest("v").building().id();

    nowMillis += 60_000;
    catchUp(state().metadata().forests().building());
    step();
    assertThat(job("c").hasEnded()).isTrue();
    assertThat(forest("v").serving()).isNull();

    build("v", 1, 0);
    step();
    assertThat(forest("v").serving().id()).isEqualTo(next);
    assertThat(forest("v").serving().floor()).isGreaterThan(watermarkOf("c"));
  }

  @Test
  void aCountOfNoneSparesAViewWhichStillAnswersFromNoEarlierWatermark() {
    long first = ready("v", "true");
    runUntilOnlyViewsAreLeft(cut("c", "src == 'a'"));

    commit(next -> next.revise(withBase("v", 0, 0)));
    step();
    step();

    assertThat(forest("v").generations()).extracting(ForestGeneration::id).containsExactly(first);
    assertThat(forest("v").serving().floor()).isEqualTo(watermarkOf("c"));
  }

  @Test
  void whatWasBuiltForACancelledCutNeverServes() {
    long first = ready("v", "true");
    runUntilOnlyViewsAreLeft(cut("c", "src == 'a'"));
    build("v", 1, 0);

    end("c", new JobRecord.Cancelled());
    step();

    assertThat(forest("v").generations()).extracting(ForestGeneration::id).containsExactly(first);
  }

  @Test
  void aTaggingRebuildsOnlyTheViewsThatReadItsTagAndNotTheMainForest() {
    long reader = ready("reader", "'x' in tags");
    long other = ready("other", "'y' in tags");
    place(spec(Job.Kind.TAGGING, "t", "true", "x", "root"));
    step();
    count("t");
    assertThat(job("t").hasEnded()).isFalse();
    assertThat(state().metadata().forests().building()).isNull();

    build("reader", 1, 0);
    count("t");

    assertThat(forest("reader").serving().id()).isNotEqualTo(reader);
    assertThat(forest("reader").serving().floor()).isEqualTo(watermarkOf("t"));
    assertThat(forest("other").generations())
        .extracting(ForestGeneration::id)
        .containsExactly(other);
  }

  @Test
  void aRefreshTakesEffectAtAWatermarkOfItsOwnAndNeverGoesBack() {
    ready("v", "true");
    long before = state().ledger().watermark();
    for (long now : List.of(7_200_000L, 3_600_000L)) {
      commit(
          next ->
              ViewUpdater.refresh(
                  next, new RefreshView("v", "true", new ViewSelection(formula("true"), now))));
    }
    step();
    assertThat(forest("v").serving().scope().selection().nowMillis()).isZero();

    build("v", 0, 0);
    step();

    assertThat(forest("v").serving().scope().selection().nowMillis()).isEqualTo(7_200_000);
    assertThat(forest("v").serving().floor()).isEqualTo(before + 1);
  }

  @Test
  void aViewThatOutgrowsItsRoomFailsAloneAndSaysWhatItNeeds() {
    IntStream.range(0, 16).forEach(i -> ready("small-" + i, "true"));
    ready("all", "true");

    grow("all", 64_000);
    assertThat(state().metadata().forests().view("all").shares()).isEqualTo(16);
    create("one-more", "true");
    assertThat(state().metadata().forests().view("one-more").failure())
        .startsWith("It needs 1 of the 32");

    grow("all", 64_001);
    assertThat(state().metadata().forests().view("all").failure())
        .contains("needs 17 of the 32", "only 16");
    assertThat(forest("all")).isEqualTo(Forest.NONE);
    assertThat(state().metadata().forests().generations()).hasSize(17);
    assertThat(state().audit().getLast().action()).isEqualTo("view.failed");
  }

  @Test
  void aViewThatWritesNothingFailsOnlyIfItIsWhatFillsADisk() {
    ready("v", "true");
    for (int viewBytes : List.of(1, 25)) {
      assertThat(state().metadata().forests().view("v").failure()).isNull();
      for (int second = 0; second < 12; second++) {
        nowMillis += 1_000;
        reportViews(97, viewBytes);
        step();
      }
    }

    assertThat(state().metadata().forests().view("v").failure()).contains("the disk of node 0");
  }

  @Test
  void aViewThatLacksAQuarterOfAllLinksCatchesUpInBulk() {
    ready("v", "true");
    commit(NextControllerState::nextWatermark);
    ring.committed(state());
    nowMillis += 5_000;
    ring.heard(forest("v").serving().ringEpochId(), forest("v").serving().base(), 0);
    RingCheckpoint loaded = ForestBase.unbuilt(new long[] {1_000_000, 0}).checkpoint();
    ring.heard(
        state().metadata().forests().serving().ringEpochId(), loaded, state().ledger().watermark());

    step();

    assertThat(forest("v").generations()).hasSize(2);
  }

  @Test
  void aViewSaysSoOnceItHasBeenFarBehindForFiveSeconds() {
    var descriptions = new ViewDescriptions(liveness, ring, builds, _ -> false);
    ready("v", "true");
    long stoodAt = state().ledger().watermark();
    catchUp(forest("v").serving());
    commit(NextControllerState::nextWatermark);
    ring.committed(state());
    RingCheckpoint loaded = ForestBase.unbuilt(new long[] {1_000_000, 0}).checkpoint();
    ring.heard(
        state().metadata().forests().serving().ringEpochId(), loaded, state().ledger().watermark());
    assertThat(descriptions.list(state()).views().getFirst().reason()).isNull();

    nowMillis += 5_000;
    ring.heard(forest("v").serving().ringEpochId(), forest("v").serving().base(), stoodAt);
    ring.heard(
        state().metadata().forests().serving().ringEpochId(), loaded, state().ledger().watermark());

    assertThat(descriptions.list(state()).views().getFirst().reason()).contains("too far behind");
  }

  @Test
  void aNewGenerationThatStaysFarBehindIsBuiltAgainAfterAsLongAsItsBuildTook() {
    create("v", "true");
    ForestGeneration first = forest("v").building();
    commit(
        next ->
            next.revise(
                next.metadata()
                    .with(
                        first.with(first.directory().withBase(ForestBase.unbuilt(new long[2]))))));
    step();
    nowMillis += 20_000;
    step();
    ForestGeneration built = withBase("v", 0, 0).forests().forest("v").building();
    commit(
        next -> next.revise(next.metadata().with(built.with(built.directory().withRetired(1, 0)))));
    commit(NextControllerState::nextWatermark);
    ring.committed(state());

    stayFarBehind(19_000);
    assertThat(forest("v").building().id()).isEqualTo(first.id());
    stayFarBehind(1_000);
    assertThat(forest("v").building().id()).isGreaterThan(first.id());
  }

  @Test
  void broadViewsBorrowTheFreeSharesAndGiveThemBackToNewViews() {
    ready("a", "true");
    fill("a");
    assertThat(heldShares("a")).containsExactly(16);

    for (String id : List.of("b", "c")) {
      ready(id, "true");
      fill(id);
    }
    assertThat(heldShares("a", "b", "c")).containsExactlyInAnyOrder(8, 4, 4);
    var settled = state().metadata().forests().views();
    step();
    assertThat(state().metadata().forests().views()).isEqualTo(settled);

    IntStream.range(0, 29).forEach(i -> create("small-" + i, "true"));
    assertThat(state().metadata().forests().views().values())
        .hasSize(32)
        .allMatch(view -> view.heldShares() == 1);
  }

  @Test
  void narrowViewsGiveUpTheirLoansBeforeABroadOne() {
    var twentieth =
        new ForestBase(
            new long[] {400_000, 0}, 20_000, JobMatchCounts.NONE, base(0, 10).totals(), 1);
    for (int i = 0; i < 16; i++) {
      String id = "narrow-" + i;
      ready(id, "true");
      commit(next -> next.save(forest(id).serving(), twentieth.checkpoint()));
    }
    step();
    assertThat(heldShares("narrow-0", "narrow-15")).containsExactly(2, 2);

    ready("all", "true");
    fill("all");

    assertThat(heldShares("all", "narrow-0", "narrow-15")).containsExactly(16, 1, 1);
  }

  @Test
  void aRefreshThatKeepsFailingIsReportedUntilOneSucceeds() {
    var descriptions = new ViewDescriptions(liveness, ring, builds, _ -> false);
    var report = new ReportFailedRefresh("v", 0, "The clocks disagree.");
    ready("v", "true");

    commit(next -> ViewUpdater.noteFailedRefresh(next, report));
    View warned = descriptions.list(state()).views().getFirst();
    assertThat(warned.state()).isEqualTo(View.State.READY);
    assertThat(warned.reason()).contains("cannot be refreshed", "The clocks disagree.");

    var later = new ViewSelection(formula("true"), 3_600_000);
    commit(next -> ViewUpdater.refresh(next, new RefreshView("v", "true", later)));
    commit(next -> ViewUpdater.noteFailedRefresh(next, report));
    assertThat(descriptions.list(state()).views().getFirst().reason()).isNull();
  }

  @Test
  void aFailingRefreshShowsItsLatestReasonButNotEachNewFigure() {
    ready("v", "true");

    for (String reason : List.of("No such realm.", "It is 7 s ahead.", "It is 1,008 s ahead.")) {
      commit(next -> ViewUpdater.noteFailedRefresh(next, new ReportFailedRefresh("v", 0, reason)));
    }

    assertThat(state().metadata().forests().view("v").refreshFailure())
        .isEqualTo("It is 7 s ahead.");
  }

  @Test
  void anotherDefinitionUnderATakenIdIsRefused() {
    long first = ready("v", "true");
    create("v", "true");

    assertThatThrownBy(() -> create("v", "false"))
        .hasMessageContaining("taken by a different view");
    assertThat(forest("v").serving().id()).isEqualTo(first);
  }

  private void create(String id, String where) {
    var request =
        new CreateView(
            id, new View.Definition(where, 3_600L), new ViewSelection(formula(where), 0), ADMIN);
    commit(next -> ViewUpdater.create(next, request));
    step();
  }

  private long ready(String id, String where) {
    create(id, where);
    build(id, 0, 0);
    step();
    return forest(id).serving().id();
  }

  private void runUntilOnlyViewsAreLeft(JobSpec cut) {
    place(cut);
    step();
    catchUp(state().metadata().forests().building());
    step();
  }

  private void build(String id, long changedLinks, long entities) {
    commit(next -> next.revise(withBase(id, changedLinks, entities)));
    catchUp(forest(id).building());
  }

  private ClusterMetadata withBase(String id, long changedLinks, long entities) {
    ForestGeneration building = forest(id).building();
    return state()
        .metadata()
        .with(building.with(building.directory().withBase(base(changedLinks, entities))));
  }

  private void grow(String id, long entities) {
    commit(next -> next.save(forest(id).serving(), base(0, entities).checkpoint()));
    step();
  }

  private void fill(String id) {
    var all =
        new ForestBase(
            new long[] {50_000, 0}, 50_000, JobMatchCounts.NONE, base(0, 10).totals(), 1);
    commit(next -> next.save(forest(id).serving(), all.checkpoint()));
    step();
  }

  private List<Integer> heldShares(String... ids) {
    return Stream.of(ids).map(id -> state().metadata().forests().view(id).heldShares()).toList();
  }

  private void stayFarBehind(long millis) {
    nowMillis += millis;
    ring.heard(forest("v").building().ringEpochId(), forest("v").building().base(), 0);
    RingCheckpoint loaded = ForestBase.unbuilt(new long[] {1_000_000, 0}).checkpoint();
    ring.heard(
        state().metadata().forests().serving().ringEpochId(), loaded, state().ledger().watermark());
    step();
  }

  private static ForestBase base(long changedLinks, long entities) {
    return new ForestBase(
        new long[2],
        entities,
        new JobMatchCounts(changedLinks, 0, 0),
        new ForestTotals(1, entities, entities, 0, 1, List.of(entities)),
        1);
  }

  private void catchUp(ForestGeneration generation) {
    ring.heard(generation.ringEpochId(), generation.base(), state().ledger().watermark());
  }

  private void count(String tagging) {
    var report =
        new ReportTaggingCount(
            job(tagging).number(), state().ledger().watermark(), new JobMatchCounts(1, 0, 0), 1, 0);
    commit(next -> scheduler.counted(next, report, NoWatches.GATE));
  }

  private void step() {
    reconcile();
    commit(next -> views.reconcile(next, _ -> true));
    ring.committed(state());
  }

  private Forest forest(String id) {
    return state().metadata().forests().forest(id);
  }

  private long watermarkOf(String job) {
    return ((JobRecord.Done) job(job).state()).watermark();
  }
}
