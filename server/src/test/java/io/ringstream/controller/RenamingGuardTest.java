package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.ControllerMessages.SetHold;
import io.ringstream.controller.protocol.ControllerMessages.SetPolicy;
import io.ringstream.controller.protocol.WatchMessages.PutWatch;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.ingest.Renamings;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.IngestFile;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.RealmTable;
import io.ringstream.metadata.Spellings;
import io.ringstream.metadata.StoredHold;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.metadata.StoredView;
import io.ringstream.metadata.ViewSelection;
import io.ringstream.model.Label;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.service.Author;
import io.ringstream.service.Spelling;
import io.ringstream.watch.GroupRule;
import io.ringstream.watch.PackedNameList;
import io.ringstream.watch.WatchLists;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RenamingGuardTest extends WatchCoordinatorFixture {
  private static final String DB1 = "db1.corp.example,10.0.0.7,,";

  @BeforeEach
  void createASensor() {
    var sensor = new Token("zeek", Token.Role.SENSOR, "zeek's", null, "test", Instant.EPOCH);
    decide(state -> AccessTokenUpdater.set(state, sensor));
    change(it -> it.withFeatureLevel(FeatureLevels.THIRD));
  }

  @ParameterizedTest
  @CsvSource({
    "host:10.0.0.7",
    "host:db1",
    "domain:db1.corp.example",
    "account:db1$@corp",
    "10.0.0.0/24",
    "host:10.0.0.7/32"
  })
  void watchGetsTheMachineOfItsNameWhicheverComesFirst(String name) {
    put("before", lists(name));
    rename(assets(DB1));
    put("after", lists(name));

    assertThat(names("before")).containsExactlyInAnyOrder(name, "host:db1.corp.example");
    assertThat(names("after")).isEqualTo(names("before"));
    assertThat(rounds.state().watches().watches().get("after").summary(null, false).names())
        .isOne();
  }

  @Test
  void restoredWatchesGainNoNamesUntilAllAreSet() {
    var request =
        new StoredRestore.Request(
            StoredRestore.Source.sent("monday", 0),
            new Restore.Options("", null, false, false, false),
            "admin",
            0);
    var restore =
        new StoredRestore(request, StoredRestore.Progress.NONE.at(Restore.Step.FINISHING));
    rename(assets(DB1));
    change(it -> it.withRestore(restore));
    put("w", lists("host:10.0.0.7"));
    assertThat(names("w")).containsExactly("host:10.0.0.7");

    change(it -> it.withRestore(restore.with(restore.progress().at(Restore.Step.FINISHED))));

    assertThat(names("w")).containsExactly("host:10.0.0.7", "host:db1.corp.example");
  }

  @Test
  void watchOnAGroupFollowsItsEntityAndKeepsThatWhenSetAgain() {
    var rule = new GroupRule("host:10.0.0.7", 60, 0);
    put("case", WatchLists.onGroups(rule, null));
    rename(assets(DB1));
    put("case", WatchLists.onGroups(rule, null));

    assertThat(names("case")).containsExactly("host:10.0.0.7", "host:db1.corp.example");
    assertThat(rounds.state().watches().watches().get("case").lists().groups()).isEqualTo(rule);
  }

  @Test
  void targetsFollowAndAFollowedNameExpiresWithItsOrigin() {
    put(
        "w",
        new WatchLists(
            PackedNameList.of(List.of("host:10.0.0.8", "host:z")),
            PackedNameList.of(List.of("host:10.0.0.7")),
            null,
            null,
            new long[] {Long.MAX_VALUE - 5, Long.MAX_VALUE}));
    rename(assets(DB1, "pc1,10.0.0.8,,"));

    assertThat(stored("w").b().toList()).containsExactly("host:10.0.0.7", "host:db1.corp.example");
    assertThat(names("w")).containsExactly("host:10.0.0.8", "host:pc1", "host:z");
    assertThat(stored("w").expiresMillis())
        .containsExactly(Long.MAX_VALUE - 5, Long.MAX_VALUE - 5, Long.MAX_VALUE);
  }

  @Test
  void watchFollowsASiteAndKeepsItWhenItIsSetAgain() {
    var other = new Token("other", Token.Role.SENSOR, "other's", null, "test", Instant.EPOCH);
    decide(state -> AccessTokenUpdater.set(state, other));
    put("w", lists("host:10.0.0.7", "host:203.0.113.7"));
    rename(site("oslo"));
    rename(site("bergen"));
    put("w", lists("host:10.0.0.7", "host:203.0.113.7", "host:new"));

    assertThat(names("w"))
        .containsExactly(
            "host:10.0.0.7",
            "host:203.0.113.7",
            "host:bergen/10.0.0.7",
            "host:new",
            "host:oslo/10.0.0.7");
  }

  @Test
  void machineIsFollowedToASiteAtWhichTheAssetsLackIt() {
    rename(assets(DB1));
    put("w", lists("host:db1.corp.example"));
    rename(site("oslo"));

    assertThat(names("w")).contains("host:oslo/10.0.0.7");
  }

  @Test
  void addressWithoutASiteIsSoughtAtTheSitesOnceEverySensorHasOne() {
    put("bare", lists("host:10.0.0.7"));
    put("placed", lists("host:10.0.0.7", "host:bergen/10.0.0.7"));
    change(site("oslo"));

    assertThat(names("bare")).containsExactly("host:10.0.0.7", "host:oslo/10.0.0.7");
    assertThat(names("placed")).hasSize(2);
  }

  @Test
  void watchFollowsARealmsFirstLogonAndItsNewName() {
    put("w", lists("account:ann@corp.example"));
    change(it -> it.withRealms(table(it).reserve(1, List.of("corp.example")).realms()));
    assertThat(names("w")).contains("account:ann@corp");

    put("short", lists("account:ann@corp"));
    rename(it -> it.withRealms(table(it).set("corp.example", "hq").realms()));
    assertThat(names("short")).containsExactly("account:ann@corp", "account:ann@hq");
  }

  @Test
  void watchedMachineLeavesTheAssetsOnlyOnceTheWatchHasItsAddress() {
    rename(assets(DB1));
    put("w", lists("host:db1.corp.example"));
    put("network", lists("10.0.0.0/24"));

    assertThatThrownBy(() -> rename(assets("pc1,10.0.0.8,,")))
        .hasMessageContaining("the watch w (host:db1.corp.example becomes host:10.0.0.7).");
    put("w", lists("host:db1.corp.example", "host:10.0.0.7"));
    rename(assets("pc1,10.0.0.8,,"));
  }

  @Test
  void duringAnUpgradeTheChangeIsRefusedAndTheFinalizeMendsWhatWasMissed() {
    change(it -> it.withFeatureLevel(FeatureLevels.SECOND));
    put("w", lists("host:10.0.0.7"));

    assertThatThrownBy(() -> rename(assets(DB1))).hasMessageContaining("the watch w");
    change(assets(DB1));
    assertThat(watches.warnings()).anyMatch(it -> it.contains("the watch w (host:10.0.0.7"));
    change(it -> it.withFeatureLevel(FeatureLevels.THIRD));
    assertThat(names("w")).contains("host:db1.corp.example");
    assertThat(watches.warnings()).noneMatch(it -> it.contains("the watch w"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          assets; true;  'host:10.0.0.7' in [src, dst]
          assets; true;  !('host:10.0.0.7' in [src, dst]) && time < now
          assets; true;  [src, dst].exists(e, e.startsWith('host:10.0.'))
          assets; true;  src.startsWith('host:') && src == 'host:10.0.0.7'
          assets; true;  src == 'host:10.0.0.7' && dst == 'host:x'
          assets; true;  src == 'host:10.0.0.7' || (kind == 'dns' && src == 'host:db1.corp.example')
          assets; false; [src, dst].exists(e, e in ['host:10.0.0.7', 'host:db1.corp.example'])
          assets; false; kind == 'dns' && dst == 'host:10.0.0.7' || dst == 'host:db1.corp.example' && kind == 'dns'
          assets; true;  src >= 'host:10.0.0.0' && src <= 'host:10.0.0.9'
          assets; false; src >= 'host:10.0.0.0' && src <= 'host:10.0.0.5'
          assets; false; src == 'host:db1.corp.example'
          assets; false; dst.startsWith('domain:') || src == 'host:10.0.0.8' || sensor == 'host:10.0.0.7'
          site;   true;  dst == 'host:192.168.7.7'
          site;   true;  src.startsWith('host:10.9.')
          site;   true;  src.startsWith('host:fd12:3')
          site;   true;  src >= 'host:10.0.0.0' && src <= 'host:10.0.0.9'
          site;   true;  src >= 'host:10.0.0.7' && src <= 'host:10.0.0.7'
          site;   true;  src.matches(r'^host:172\\.(17|18)\\.44\\.')
          site;   false; src.startsWith('host:10.9.') || src.startsWith('host:oslo/10.9.')
          site;   false; src == 'host:203.0.113.7' || src.endsWith('.7')
          realm;  true;  src == 'account:ann@corp.example'
          realm;  true;  src.endsWith('@corp.example')
          realm;  false; src.startsWith('account:ann@')
          """)
  void renamingIsRefusedIfAMuteWouldMissTheNewName(String what, boolean isRefused, String where) {
    mute("m", where);
    UnaryOperator<ClusterMetadata> renaming =
        switch (what) {
          case "assets" -> assets(DB1);
          case "site" -> site("oslo");
          default -> it -> it.withRealms(table(it).set("corp.example", "hq").realms());
        };
    ClusterMetadata before = rounds.state().metadata();

    if (isRefused) {
      assertThatThrownBy(() -> rename(renaming)).hasMessageContaining("the mute m (");
      assertThat(rounds.state().metadata()).isSameAs(before);
    } else {
      rename(renaming);
    }
  }

  @Test
  void viewsAndMutesCountAndASecondMuteMayHaveTheNewName() {
    String text = "kind == 'dns' && 'host:10.0.0.7' in [src, dst]";
    var selection = new ViewSelection(PredicateCompiler.compile(text, Instant.EPOCH), 0);
    var view = new StoredView(text, null, "ann", 0, selection, 1, 0, 0, null, null, "ann", false);
    change(it -> it.withView("v", view, Forest.NONE));
    mute("m", text);

    assertThatThrownBy(() -> rename(assets(DB1)))
        .hasMessageContainingAll("the view v (", "the mute m (");
    change(it -> it.withoutView("v"));
    mute("m2", text.replace("10.0.0.7", "db1.corp.example"));
    rename(assets(DB1));
  }

  @Test
  void statusNamesAHoldThatIsSetOnAReplacedName() {
    rename(assets(DB1));
    var hold = new StoredHold("src == 'host:10.0.0.7'", 1, "root", 0, List.of());
    change(it -> it.withHolds(Map.of("h", hold)));

    assertThat(checkedWarnings())
        .anyMatch(it -> it.contains("the hold h (host:10.0.0.7 becomes host:db1.corp.example)"));
  }

  @ParameterizedTest
  @CsvSource({
    "account:root, account:root@*",
    "account:ann@workgroup, account:ann@*",
    "203.0.113.7, host:203.0.113.7",
    "2001:0DB8::1, host:2001:db8::1"
  })
  void watchGainsTheNameThatTheFinalizeCompletes(String name, String completed) {
    change(it -> it.withFeatureLevel(FeatureLevels.SECOND));
    put("old", lists(name, "account:bob", "cafe"));
    assertThat(names("old")).hasSize(3);

    decide(state -> FeatureLevelUpdater.finalizeAt(state, FeatureLevels.THIRD));
    put("new", lists(name, "account:bob", "cafe"));

    assertThat(names("old")).containsExactlyInAnyOrder(name, completed, "account:bob", "cafe");
    assertThat(names("new")).isEqualTo(names("old"));
  }

  @Test
  void watchFollowsTheRealmThatATokenStatesAndTakesBack() {
    change(it -> it.withRealms(table(it).set("corp.one.example", "corp").realms()));
    put("short", lists("account:ann@corp"));
    rename(statedRealm("corp.two.example"));
    put("whole", lists("account:ann@corp.two.example"));
    put("other", lists("account:bob@corp"));
    rename(statedRealm(""));

    assertThat(names("short")).containsExactly("account:ann@corp", "account:ann@corp.two.example");
    assertThat(names("whole")).isEqualTo(names("short"));
    assertThat(names("other")).hasSize(1);
  }

  @Test
  void localAccountFollowsItsMachine() {
    put("w", lists("account:root@10.0.0.7"));
    rename(assets(DB1));
    rename(site("oslo"));

    assertThat(names("w")).contains("account:root@db1.corp.example", "account:root@oslo/10.0.0.7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          true;  'account:root' in [src, dst]
          true;  src in ['account:root', 'account:root@*', 'account:root@web1']
          true;  src.matches('^account:(admin|bob)$')
          true;  src.endsWith('@workgroup')
          true;  dst == '10.0.0.7'
          true;  dst.startsWith('203.0.')
          true;  dst.startsWith('2001:db8:')
          false; src == 'account:root' || src.startsWith('account:root@')
          false; dst in ['10.0.0.7', 'host:10.0.0.7']
          false; src == 'account:bob' || src.startsWith('account:') || dst.endsWith('.7')
          false; src.startsWith('host:10.') || dst.endsWith('.example') || src.endsWith('x')
          """)
  void finalizeListsAMuteThatWouldMissACompletedName(boolean isListed, String keep) {
    change(it -> it.withFeatureLevel(FeatureLevels.SECOND));
    mute("m", keep);

    List<String> missing =
        MissingFacts.in(new NextControllerState(rounds.state()), new Renamings());

    assertThat(missing).filteredOn(it -> it.contains("the mute m (")).hasSize(isListed ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          true;  'host:10.0.0.7' in [src, dst]
          true;  src.startsWith('host:10.0.')
          true;  src >= 'host:10.0.0.0' && src <= 'host:10.0.0.9'
          true;  src == 'account:root'
          false; [src, dst].exists(e, e in ['host:10.0.0.7', 'host:db1.corp.example'])
          false; src == 'host:db1.corp.example' || src == 'host:10.0.0.8' || dst == '10.0.0.9'
          false; src == 'account:root' || src.startsWith('account:root@')
          """)
  void holdOnANameThatLogsNoLongerGiveIsRefused(boolean isRefused, String keep) {
    rename(assets(DB1));
    Runnable check =
        () ->
            watches
                .renamings()
                .holds()
                .requireNewNames(
                    new NextControllerState(rounds.state()), new SetHold("h", keep, 1, ANALYST, 0));

    if (isRefused) {
      assertThatThrownBy(check::run).hasMessageContainingAll(" becomes ", "Write both names");
    } else {
      assertThatCode(check::run).doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          true;  !('host:10.0.0.7' in [src, dst])
          true;  kind == 'dns' && src != 'host:10.0.0.7'
          false; ![src, dst].exists(e, e in ['host:10.0.0.7', 'host:db1.corp.example'])
          false; src != 'host:10.0.0.8'
          false; src == 'host:10.0.0.7'
          """)
  void scheduleThatSparesANameThatLogsNoLongerGiveIsRefused(boolean isRefused, String drop) {
    rename(assets(DB1));
    var request = new SetPolicy("p", new Policy.Schedule(drop, 60), ADMIN, 0);
    var pendingState = new NextControllerState(rounds.state());
    Runnable check = () -> watches.renamings().holds().requireNewNames(pendingState, request);

    if (isRefused) {
      assertThatThrownBy(check::run)
          .hasMessageContaining("the policy p (host:10.0.0.7 becomes host:db1.corp.example)")
          .isInstanceOfSatisfying(
              Refusal.class, it -> assertThat(it.code()).isEqualTo(Code.CONFLICT));
    } else {
      assertThatCode(check::run).doesNotThrowAnyException();
    }
  }

  @Test
  void holdThatCannotBeFollowedIsRefusedOnceNamesAreReplaced() {
    var hold = new SetHold("h", "(src + dst).contains('10.0.0.7')", 1, ANALYST, 0);
    Runnable check =
        () ->
            watches
                .renamings()
                .holds()
                .requireNewNames(new NextControllerState(rounds.state()), hold);
    check.run();

    rename(assets(DB1));

    assertThatThrownBy(check::run).hasMessageContaining("nobody can tell");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "size(src) == 13",
        "(src + dst).contains('10.0.0.7')",
        "src + '' + kind == 'host:10.0.0.7dns'",
        "src.endsWith(sensor)",
        "src in tags",
        "'host:10.0.0.7 host:10.0.0.8'.contains(src)"
      })
  void holdThatTestsNamesInAWayThatCannotBeFollowedIsNotConfirmedAfterARenaming(String keep) {
    hold(keep);
    rename(assets(DB1));
    assertThatThrownBy(this::confirmHold).hasMessageContaining("as these do: h.");

    hold("src == dst || size(sensor) > 3");
    confirmHold();
  }

  @Test
  void watchedMachineFollowsItsAccountToTheRealmThatATokenStates() {
    rename(assets(DB1));
    put("w", lists("host:db1.corp.example"));
    rename(statedRealm("corp.two.example"));

    assertThat(names("w")).contains("account:db1$@corp.two.example");
  }

  @Test
  void siteOrRealmOfARequestIsFollowedByTheWatchesFromBeforeIt() {
    change(it -> it.withRealms(table(it).set("corp.one.example", "corp").realms()));
    put("w", lists("host:10.0.0.7", "account:ann@corp"));
    long setMillis = rounds.state().watches().watches().get("w").setAtMillis();
    use(new Spelling("other", Spelling.Kind.SITE, "rome"), setMillis - 1);
    use(new Spelling("other", Spelling.Kind.REALM, "corp.one.example"), setMillis - 1);
    assertThat(names("w")).hasSize(2);

    use(new Spelling("other", Spelling.Kind.SITE, "oslo"), setMillis);
    use(new Spelling("other", Spelling.Kind.REALM, "corp.two.example"), setMillis);
    assertThat(names("w"))
        .hasSize(4)
        .contains("host:oslo/10.0.0.7", "account:ann@corp.two.example");

    use(new Spelling("zeek", Spelling.Kind.SITE, "bergen"), setMillis - 1);
    assertThat(names("w")).contains("host:bergen/10.0.0.7", "host:rome/10.0.0.7");
  }

  @Test
  void newWatchGainsTheRealmsThatSendersStatedForAShortNameWhichNoRealmHas() {
    rename(statedRealm("corp.one.example"));
    use(new Spelling("other", Spelling.Kind.REALM, "corp.two.example"), 0);
    change(it -> it.withRealms(table(it).set("corp.two.example", "two").realms()));
    put("w", lists("account:ann@corp"));

    assertThat(names("w")).contains("account:ann@corp.one.example", "account:ann@two");
  }

  @ParameterizedTest
  @CsvSource({
    "SITE, oslo, host:10.0.0.7, host:oslo/10.0.0.7",
    "REALM, corp.two.example, account:ann@corp, account:ann@corp.two.example",
    "TITLE, ADDRESS, 10.0.0.7, host:10.0.0.7",
    "TITLE, ACCOUNT, ann, account:ann"
  })
  void holdIsNotConfirmedWhileItMissesTheNameThatARequestGave(
      Spelling.Kind kind, String value, String name, String next) {
    hold("src == '%s'".formatted(name));
    confirmHold();

    use(new Spelling("other", kind, value), 1);
    assertThatThrownBy(this::confirmHold)
        .hasMessageContaining("the hold h (%s becomes %s)", name, next);
    var edit = new SetHold("h", "src in ['%s', 'host:x']".formatted(name), 1, ANALYST, 2);
    assertThatThrownBy(
            () ->
                watches
                    .renamings()
                    .holds()
                    .requireNewNames(new NextControllerState(rounds.state()), edit))
        .hasMessageContaining(next);

    hold("src in ['%s', '%s']".formatted(name, next));
    confirmHold();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "src == 'account:ann@corp.example'",
        "src.endsWith('@corp.example')",
        "size(src) == 24",
        "(src + dst).contains('ann@corp.example')"
      })
  void holdIsNotConfirmedWhileItMayMissTheShortNameOfARealmsFirstLogon(String keep) {
    hold(keep);
    confirmHold();

    change(it -> it.withRealms(table(it).reserve(1, List.of("corp.example")).realms()));

    assertThatThrownBy(this::confirmHold).hasMessageContaining("Nothing was changed");
    assertThat(checkedWarnings()).anyMatch(it -> it.contains("hold the tag"));
  }

  @Test
  void holdThatWasMendedForOneSiteStillAnswersForTheNext() {
    use(new Spelling("other", Spelling.Kind.SITE, "oslo"), 1);
    hold("src in ['host:10.0.0.7', 'host:oslo/10.0.0.7']");
    confirmHold();

    use(new Spelling("other", Spelling.Kind.SITE, "rome"), 2);

    assertThatThrownBy(this::confirmHold).hasMessageContaining("host:rome/10.0.0.7");
    hold("src == 'host:10.0.0.7' || src.endsWith('/10.0.0.7')");
    confirmHold();
  }

  @Test
  void statusSaysWhoseRequestsStateTooManySites() {
    for (int site = 0; site <= Spellings.MAX_USES_OF_A_SENDER; site++) {
      use(new Spelling("zeek", Spelling.Kind.SITE, "s" + site), 0);
    }

    assertThat(Spellings.in(rounds.state().metadata()).uses())
        .hasSize(Spellings.MAX_USES_OF_A_SENDER);
    assertThat(watches.warnings()).anyMatch(it -> it.contains("in the requests of zeek"));
  }

  @Test
  void statusNamesAMuteThatMissesTheSiteOfARequest() {
    mute("m", "src == 'host:10.0.0.7'");

    use(new Spelling("other", Spelling.Kind.SITE, "oslo"), 1);

    assertThat(checkedWarnings())
        .anyMatch(it -> it.contains("the mute m (host:10.0.0.7 becomes host:oslo/10.0.0.7)"));
  }

  private void hold(String keep) {
    change(it -> it.withHolds(Map.of("h", new StoredHold(keep, 1, "root", 0, List.of()))));
  }

  private void confirmHold() {
    String keep = rounds.state().metadata().retention().holds().get("h").keep();
    var request = new SetHold("h", keep, 1, Author.cluster("root"), 2);
    watches.renamings().holds().requireNewNames(new NextControllerState(rounds.state()), request);
  }

  private List<String> checkedWarnings() {
    watches.warnings();
    loop.runFor(10);
    return watches.warnings();
  }

  private void use(Spelling spelling, long millis) {
    change(it -> Spellings.in(it).with(List.of(spelling), millis).storedIn(it));
  }

  private void mute(String id, String text) {
    var spec =
        new JobSpec(
            Job.Kind.MUTE, id, text, PredicateCompiler.compile(text, Instant.EPOCH), null, "a", 0);
    change(
        it ->
            it.with(
                new JobRecord(
                    it.jobs().placed() + 1, spec, 1, new long[1], new JobRecord.Queued())));
  }

  private static RealmTable table(ClusterMetadata metadata) {
    return new RealmTable(metadata.naming().realms());
  }

  private static UnaryOperator<ClusterMetadata> assets(String... rows) {
    var file = IngestFile.of("name,address,from,until\n" + String.join("\n", rows));
    return it -> it.withIngestFiles(Map.of(IngestFile.ASSETS, file));
  }

  private static UnaryOperator<ClusterMetadata> site(String site) {
    return it -> it.withAccessTokens(it.access().tokens().withSite("zeek", site));
  }

  private static UnaryOperator<ClusterMetadata> statedRealm(String realm) {
    return it ->
        it.withAccessTokens(it.access().tokens().withFacts("zeek", Map.of("realm", realm)));
  }

  private void rename(UnaryOperator<ClusterMetadata> change) {
    await(watches.prepareRenaming(change)).join();
    await(
            rounds.pendingRequest(
                state -> watches.renamings().revise(state, change.apply(state.metadata())),
                _ -> true))
        .join();
  }

  private void change(UnaryOperator<ClusterMetadata> change) {
    decide(state -> state.revise(change.apply(state.metadata())));
  }

  private static WatchLists lists(String... names) {
    return new WatchLists(PackedNameList.of(List.of(names)), null);
  }

  private void put(String id, WatchLists lists) {
    await(watches.put(new PutWatch(id, lists, null, null, null, null, null, ANALYST))).resultNow();
  }

  private WatchLists stored(String id) {
    return rounds.state().watches().watches().get(id).lists();
  }

  private List<String> names(String id) {
    return stored(id).a().toList();
  }

  @Override
  public CompletableFuture<Groups> find(long generation, List<Label> entities) {
    return new CompletableFuture<>();
  }
}
