package io.ringstream.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Alert;
import io.ringstream.metadata.ShardGap;
import io.ringstream.metadata.ShardPositions;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.LogEntryId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One shard, of whose links only one end matters, and which reads ten of them for each request. */
class LinkWatchEvaluatorTest implements WatchLog, LinkLookup {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<String> links = new ArrayList<>();
  private final List<ShardGap> gaps = new ArrayList<>();
  private WatchState state = WatchState.EMPTY;
  private LinkWatchEvaluator evaluator = newLeader();
  private int linksRead;
  private UnaryOperator<String> spellingAtShards = UnaryOperator.identity();
  private long doubtfulMillis;
  private boolean hasRoom = true;
  private boolean isFinalized = true;
  private String droppedByTheCut = "";

  @Test
  void aTimeThatIsInDoubtExpiresNoName() {
    doubtfulMillis = 1_000;
    PackedNameList names = PackedNameList.of(List.of("expired", "unsure"));
    put("w", new WatchLists(names, null, null, null, new long[] {-1_500, -500}));
    save(List.of("expired", "unsure"));
    loop.runFor(10_000);

    assertThat(alertedNames()).containsExactly("unsure");
  }

  @Test
  void aLinkIsReadOnceForAllWatchesAndANewLeaderReadsOn() {
    put("one", List.of("bad", "never"));
    put("other", List.of("also-never", "bad"));
    loop.runFor(10_000);
    save(List.of("noise", "bad", "noise"));
    loop.runFor(10_000);

    evaluator = newLeader();
    save(List.of("never"));
    loop.runFor(1_000);

    assertThat(alertedNames()).containsExactly("bad", "bad", "never");
    assertThat(linksRead).isEqualTo(4);
  }

  @Test
  void whatAGapHasKeptIsReadAgain() {
    put("w", List.of("bad"));
    save(List.of("noise", "lost", "lost"));
    loop.runFor(10_000);

    links.set(1, "bad");
    gaps.add(new ShardGap(0, 1, 1, 3, LogEntryId.NONE, 4));
    save(List.of("noise"));
    loop.runFor(10_000);

    assertThat(alertedNames()).containsExactly("bad");
  }

  @Test
  void aNewNameReadsTheHistoryWithoutDelayingTheOthers() {
    put("w", List.of("later"));
    save(Collections.nCopies(500, "noise"));
    save(List.of("added"));
    loop.runFor(60_000);

    put("w", List.of("added", "later"));
    save(List.of("later"));
    loop.runFor(1_000);

    assertThat(alertedNames()).containsExactly("later");
    assertThat(evaluator.isReadingHistory()).isTrue();
    assertThat(evaluator.hasChecked(state.watches().get("w"), 0)).isFalse();
    evaluator.expectCut(2, 1);
    loop.runFor(1_000);
    assertThat(evaluator.permitCut(state, 2, new long[] {links.size()})).isEmpty();

    loop.runFor(60_000);

    assertThat(alertedNames()).containsExactly("later", "added");
    assertThat(evaluator.hasChecked(state.watches().get("w"), links.size())).isTrue();
    assertThat(evaluator.permitCut(state, 2, new long[] {links.size()})).isPresent();
  }

  @Test
  void aWatchThatIsLengthenedDuringEveryPassStillAlerts() {
    save(Collections.nCopies(50, "noise"));
    save(List.of("old"));
    var names = new ArrayList<>(List.of("old"));
    while (names.size() < 40) {
      names.add("name-" + names.size());
      put("w", names);
      loop.runFor(30);
    }

    assertThat(alertedNames()).containsExactly("old");
  }

  @Test
  void aLimitThatIsRaisedDuringAPassLeavesNoNeighborOut() {
    PackedNameList names = PackedNameList.of(List.of("bad"));
    save(Collections.nCopies(8, "bad"));
    put("w", new WatchLists(names, null, null, 2, null));
    loop.runFor(50);

    put("w", new WatchLists(names, null, null, 7, null));
    loop.runFor(10_000);

    assertThat(alertedNames()).hasSize(7);
  }

  @Test
  void anAddressThatHasAlertedDoesNotAlertAgainAsItsOwnNetwork() {
    spellingAtShards = name -> name.replace("/32", "");
    save(List.of("host:10.0.0.5"));
    put("feed", List.of("host:10.0.0.5"));
    loop.runFor(10_000);
    assertThat(alertedNames()).containsExactly("host:10.0.0.5");

    put("feed", List.of("host:10.0.0.5/32"));
    loop.runFor(10_000);

    assertThat(alertedNames()).containsExactly("host:10.0.0.5");
  }

  @Test
  void changesThatAddNoNameDoNotHoldOffACut() {
    put("w", List.of("bad"));
    save(Collections.nCopies(500, "noise"));
    save(List.of("bad"));
    loop.runFor(60_000);
    evaluator.expectCut(2, 1);
    var permits = new ArrayList<Boolean>();

    for (int second = 0; second < 60; second++) {
      put("w", List.of("bad"));
      loop.runFor(1_000);
      permits.add(evaluator.permitCut(state, 2, new long[] {links.size()}).isPresent());
    }

    assertThat(permits).contains(true);
  }

  @Test
  void aCutFreesTheRightNameThoughTheListsWereShortenedDuringItsSearch() {
    put("other", List.of("a"));
    put("w", List.of("a", "b", "dropped", "kept"));
    beginACutsSearch();

    commit(List.of(new WatchLogRecord.Delete("other")));
    put("w", List.of("b", "dropped", "kept"));
    loop.runFor(3_000);
    put("w", List.of("dropped", "kept"));

    assertThat(alertedAfterTheCut()).containsExactly("kept");
  }

  @Test
  void aCutFreesANameThatWasAddedDuringItsSearch() {
    put("w", List.of("kept"));
    beginACutsSearch();

    put("w", List.of("dropped", "kept"));
    loop.runFor(60_000);

    assertThat(alertedNames()).containsExactly("kept", "dropped");
    assertThat(alertedAfterTheCut()).containsExactly("kept");
  }

  @Test
  void pairsThatAreKeptWhileEachNeighborIsOffCountAsMemory() {
    save(List.of("bad"));
    put("w", new WatchLists(PackedNameList.of(List.of("bad")), null, null, 1, null));
    loop.runFor(10_000);
    long withOnePair = WatchMemory.bytesOf(state);

    put("w", List.of("bad"));

    assertThat(WatchMemory.bytesOf(state)).isEqualTo(withOnePair);
  }

  @Test
  void turningEachNeighborOffAndOnRepeatsNoAlert() {
    var each = new WatchLists(PackedNameList.of(List.of("bad")), null, null, 10, null);
    save(List.of("bad"));
    put("w", each);
    loop.runFor(10_000);
    put("w", List.of("bad"));
    loop.runFor(10_000);
    List<String> before = alertedNames();

    put("w", each);
    loop.runFor(10_000);

    assertThat(alertedNames()).isEqualTo(before).hasSize(1);
  }

  @Test
  void aCutWhileEachNeighborIsOffRepeatsNoAlert() {
    var each = new WatchLists(PackedNameList.of(List.of("kept")), null, null, 10, null);
    save(List.of("noise", "kept"));
    put("w", each);
    loop.runFor(10_000);
    put("w", List.of("kept"));
    evaluator.expectCut(2, 1);
    loop.runFor(10_000);
    assertThat(alertedAfterTheCut()).containsExactly("kept");
    evaluator.expectNoCut();

    put("w", each);
    loop.runFor(10_000);

    assertThat(alertedNames()).hasSize(1);
  }

  @Test
  void aPatternWithCapitalsFindsStoredLinksAfterAnUpgrade() {
    put("w", List.of("*.BAD.example"));
    save(List.of("*.bad.example"));
    loop.runFor(10_000);

    spellingAtShards = name -> name.toLowerCase(Locale.ROOT);
    evaluator = newLeader();
    commit(state.searchesAfterUpgrade());
    save(List.of("noise"));
    loop.runFor(10_000);

    assertThat(alertedNames()).hasSize(1);
  }

  @Test
  void entitiesThatPatternsMatchBecomeNamesAndTargetsBeforeTheWatchCountsAsChecked() {
    save(List.of("old.bad.example", "noise", "db.corp.example"));
    put("w", withTargets());
    assertThat(evaluator.hasChecked(state.watches().get("w"), links.size())).isFalse();
    loop.runFor(10_000);
    save(List.of("new.bad.example", "old.bad.example"));
    assertThat(evaluator.hasCheckedAll(state, links.size())).isFalse();
    loop.runFor(10_000);
    int readOnce = linksRead;
    put("w", withTargets());
    loop.runFor(10_000);

    StoredWatch watch = state.watches().get("w");
    assertThat(watch.lists().a().toList())
        .containsOnly("*.bad.example", "new.bad.example", "old.bad.example");
    assertThat(watch.lists().b().toList()).containsOnly("*.corp.example", "db.corp.example");
    assertThat(evaluator.hasChecked(watch, links.size())).isTrue();
    assertThat(linksRead).isEqualTo(readOnce);
    assertThat(alertedNames()).isEmpty();
  }

  @Test
  void entitiesThatFoundNoRoomAreSoughtAgainWhenTheWatchIsSet() {
    hasRoom = false;
    put("w", withTargets());
    save(List.of("c2.bad.example"));
    loop.runFor(10_000);
    assertThat(state.watches().get("w").summary(null, false).limited()).isTrue();

    hasRoom = true;
    put("w", withTargets());
    loop.runFor(10_000);

    assertThat(state.watches().get("w").lists().a().contains("c2.bad.example")).isTrue();
    assertThat(state.watches().get("w").summary(null, false).limited()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "An owner's patterns find at most 12,500 entities",
      withExceptions = KnownBug.class)
  void aPatternFindsAnEntityHoweverManyItHasFoundBefore() {
    put("w", withTargets());
    var found =
        IntStream.range(1, 12_500)
            .mapToObj(it -> Map.entry("*.bad.example", it + ".bad.example"))
            .toList();
    commit(List.of(new WatchLogRecord.Followed("w", FollowedNames.of(found))));
    save(List.of("c1.bad.example"));
    loop.runFor(10_000);
    assertThat(state.watches().get("w").lists().followed().added()).hasSize(12_500);

    save(List.of("c2.bad.example"));
    loop.runFor(10_000);

    PackedNameList names = state.watches().get("w").lists().a();
    KnownBug.showsIn(() -> assertThat(names.contains("c2.bad.example")).isTrue());
  }

  @Test
  void entitiesAreSoughtOnlyOnceTheUpgradeIsFinalized() {
    isFinalized = false;
    put("other", List.of("never"));
    put("w", withTargets());
    save(List.of("c2.bad.example"));
    loop.runFor(10_000);
    assertThat(state.watches().get("w").lists().followed()).isNull();

    isFinalized = true;
    loop.execute(evaluator::wake);
    loop.runFor(10_000);

    assertThat(state.watches().get("w").lists().a().contains("c2.bad.example")).isTrue();
  }

  private static WatchLists withTargets() {
    return new WatchLists(
        PackedNameList.of(List.of("*.bad.example")), PackedNameList.of(List.of("*.corp.example")));
  }

  private void beginACutsSearch() {
    droppedByTheCut = "dropped";
    save(Collections.nCopies(500, "noise"));
    save(List.of("a", "b", "dropped", "kept"));
    loop.runFor(60_000);
    evaluator.expectCut(2, 1);
    evaluator.wake();
    loop.runFor(3_000);
  }

  private List<String> alertedAfterTheCut() {
    commit(evaluator.permitCut(state, 2, new long[] {links.size()}).orElseThrow());
    StoredWatch watch = state.watches().get("w");
    return watch.alertedNames().stream().mapToObj(watch.lists().a()::get).toList();
  }

  private LinkWatchEvaluator newLeader() {
    return new LinkWatchEvaluator(
        this,
        () -> new LinkLookup.Extent(links.size(), new long[] {links.size()}, 0, List.copyOf(gaps)),
        this,
        new FoundEntities((_, _) -> hasRoom),
        () -> isFinalized,
        loop,
        () -> Instant.EPOCH);
  }

  private void put(String id, List<String> names) {
    put(id, new WatchLists(PackedNameList.of(names), null));
  }

  private void put(String id, WatchLists lists) {
    commit(
        List.of(
            new WatchLogRecord.Upload(0, CborCodec.encode(lists)),
            new WatchLogRecord.Put(id, null, "ann", 0, "ann", true, true, true)));
  }

  private void save(List<String> names) {
    links.addAll(names);
    loop.execute(evaluator::wake);
  }

  private List<String> alertedNames() {
    return state.alerts().after(0, 100).stream().map(StoredAlert::a).toList();
  }

  @Override
  public CompletableFuture<LinkLookup.Found> search(
      LinkLookup.Extent at, LinkWatches watches, LinkLookup.Search search) {
    List<String> names =
        watches.all().stream()
            .flatMap(watch -> watch.lists().a().toList().stream())
            .map(spellingAtShards)
            .toList();
    long from = ShardPositions.of(search.from(), 0);
    long to = Math.min(search.to()[0], from + 10);
    List<String> read = links.subList((int) from, (int) to);
    linksRead += read.size();
    var sightings = new ArrayList<Sighting>();
    for (int name : search.names().stream().toArray()) {
      int list = LinkWatches.listOf(watches.starts(), name);
      boolean hasPairs = watches.needsPairs(list, search);
      for (long link = from; link < to; link++) {
        if (!watches.all().get(list).lists().readsLinks()) {
          if (links.get((int) link).endsWith(names.get(name).substring(1))) {
            sightings.add(new Sighting(name, links.get((int) link), 0, link));
          }
        } else if (links.get((int) link).equals(names.get(name))
            && !(search.jobsThrough() > 0 && names.get(name).equals(droppedByTheCut))) {
          sightings.add(new Sighting(name, null, hasPairs ? link : 0, link));
        }
      }
    }
    return loop.pause(100).thenApply(_ -> new LinkLookup.Found(sightings, new long[] {to}, false));
  }

  @Override
  public CompletableFuture<List<Alert>> show(LinkLookup.Extent at, List<StoredAlert> alerts) {
    throw new AssertionError("no alert is shown");
  }

  @Override
  public WatchLog.View view() {
    return new WatchLog.View(state, FakeControl.KEY, 1, 1, links.size(), links.size());
  }

  @Override
  public CompletableFuture<?> commit(Function<WatchState, List<WatchLogRecord>> changes) {
    changes.apply(state).forEach(change -> state = state.apply(change));
    loop.execute(evaluator::wake);
    return completedFuture(true);
  }

  @Override
  public CompletableFuture<?> confirmLeadership() {
    return completedFuture(true);
  }

  @Override
  public long doubtfulMillis() {
    return doubtfulMillis;
  }

  @Override
  public boolean hasEnded() {
    return false;
  }
}
