package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.api.Policy;
import io.ringstream.api.Restore;
import io.ringstream.controller.RandomLogs.Log;
import io.ringstream.controller.job.HoldUpdater;
import io.ringstream.controller.job.JobScheduler;
import io.ringstream.controller.job.PolicyUpdater;
import io.ringstream.controller.protocol.ControllerMessages.PolicyDecision;
import io.ringstream.controller.protocol.ControllerMessages.SetHold;
import io.ringstream.controller.protocol.ControllerMessages.SetPolicy;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.rename.HoldCheck;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.ingest.Renamings;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.Declarations;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.Spellings;
import io.ringstream.metadata.StoredHold;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.service.Author;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No cut drops a link that would have been kept under the names from when its hold was set. */
class HeldThroughRenamingsTest extends RenamingFixture {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final Author ROOT = Author.cluster("root");
  private static final String KEEP = "src == 'host:10.0.0.5'";
  private static final Log OTHER =
      new Log(BodyFormat.CSV, "src_ip,dst_ip,time\n10.0.0.9,203.0.113.9,2026-01-01T00:00:00Z\n");

  private final JobScheduler jobs =
      new JobScheduler(new NodeLiveness(() -> 0), rings, _ -> Optional.empty(), () -> 0);

  @BeforeEach
  void createTheSensor() {
    calendarAheadMillis = Instant.parse("2026-06-01T00:00:00Z").toEpochMilli();
    createSensor(sender.token(), "");
  }

  static IntStream seeds() {
    return IntStream.range(0, 150);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noSeriesOfChangesLetsACutDropWhatWouldHaveBeenKept(int seed) {
    var draw = new RandomLogs(new Random(seed * 7_919L), true);
    int level = draw.oneOf(List.of(2, 3, 4, 4, 4));
    change(it -> it.withFeatureLevel(level));
    List<Log> logs = draw.logs();
    for (int i = draw.random().nextInt(4); i > 0; i--) {
      renameAtRandom(draw);
    }
    List<Link> earlier = logs.stream().flatMap(it -> send(it, nowMillis()).stream()).toList();
    calendarAheadMillis += HOUR;
    String keep = predicateOn(draw, draw.oneOf(earlier));
    boolean isSchedule = draw.random().nextInt(4) == 0;
    if (isSchedule) {
      schedule("!(" + keep + ")");
    } else {
      hold(keep, ROOT);
    }
    ClusterMetadata settings = metadata();
    Sender from = sender;
    Formula formula = compile(keep);

    var toKeep = new ArrayList<Link>();
    for (int step = 0; step < 5; step++) {
      calendarAheadMillis += draw.oneOf(List.of(0L, HOUR, HOUR, -3 * HOUR));
      if (draw.random().nextInt(4) == 0) {
        change(it -> it.withFeatureLevel(FeatureLevels.FOURTH));
      }
      renameAtRandom(draw);
      for (Log log : logs) {
        List<Link> links = send(log, nowMillis() - draw.random().nextInt(65_000));
        List<Link> was = named(log, settings, from);
        for (int i = 0; i < links.size(); i++) {
          List<Link> same = was.size() == links.size() ? List.of(was.get(i)) : was;
          if (same.stream().anyMatch(it -> matches(formula, it))) {
            toKeep.add(links.get(i));
          }
        }
      }
      Formula drops = cut(isSchedule, keep);
      assertThat(toKeep).as("the links of %s", keep).noneMatch(it -> matches(drops, it));
      if (metadata().featureLevel() < FeatureLevels.FOURTH) {
        assertThat(metadata().retention().doubts()).as("stored before the finalize").isEmpty();
      }
    }
  }

  @Test
  void everyFormGivesLinks() {
    for (Log log : new RandomLogs(new Random(1), true).logs()) {
      assertThat(send(log, nowMillis())).as(log.body()).isNotEmpty();
    }
  }

  @Test
  void olderLinksGoAtOnceAndNewerOnesOnceTheHoldIsConfirmed() {
    Link old = send(OTHER, nowMillis()).getFirst();
    hold(KEEP, ROOT);
    calendarAheadMillis += HOUR;
    rename(withAssets("name,address\ndb1,10.0.0.4\n"));
    Link fresh = send(OTHER, nowMillis()).getFirst();

    assertThat(isDropped(old)).isTrue();
    assertThat(isDropped(fresh)).isFalse();
    assertThat(watches.warnings())
        .anyMatch(it -> it.contains("the assets") && it.contains("hold set h"));
    assertThat(rounds.state().audit()).filteredOn(it -> it.action().equals("hold.set")).hasSize(1);

    hold(KEEP, ADMIN);
    assertThat(isDropped(fresh)).as("after a request without a revision").isFalse();
    hold(KEEP, ROOT);
    assertThat(isDropped(fresh)).isTrue();
  }

  @Test
  void aSensorsSitesPutOnlyItsOwnLinksInDoubtEvenBeyondTheirLimit() {
    for (int site = 0; site < Spellings.MAX_USES_OF_A_SENDER; site++) {
      state(Declarations.SITE, "s" + site);
      send(OTHER, nowMillis());
    }
    createSensor("other", "");
    hold(KEEP, ROOT);
    assertThat(isDropped(send(OTHER, nowMillis()).getFirst())).isTrue();

    state(Declarations.SITE, "oslo");
    assertThat(isDropped(send(OTHER, nowMillis()).getFirst())).isFalse();
    sender = new Sender("other", Map.of());
    assertThat(isDropped(send(OTHER, nowMillis()).getFirst())).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "No setting changes, so the hold is not put in doubt",
      withExceptions = KnownBug.class)
  void aHoldKeepsTheLinksOfASensorThatMovesToATokenWhichWasInUse() {
    var held = new Log(BodyFormat.CSV, OTHER.body().replace("10.0.0.9", "10.0.0.5"));
    createSensor("branch", "oslo");
    calendarAheadMillis += HOUR;
    var request = new SetHold("h", KEEP, 1, ROOT, nowMillis());
    decide(state -> watches.renamings().holds().requireNewNames(state, request));
    hold(KEEP, ROOT);
    assertThat(isDropped(send(held, nowMillis()).getFirst())).isFalse();

    sender = new Sender("branch", Map.of());
    Link moved = send(held, nowMillis()).getFirst();

    assertThat(moved.src()).isEqualTo("host:oslo/10.0.0.5");
    KnownBug.showsIn(() -> assertThat(isDropped(moved)).isFalse());
  }

  @Test
  void aHoldThatReadsNoNameIsNeverInDoubt() {
    hold("'src' in tags", ROOT);
    rename(withAssets("name,address\ndb1,10.0.0.4\n"));

    assertThat(metadata().retention().doubts()).isEmpty();
  }

  @Test
  void everyChangeOutdatesTheRequestsThatWereWrittenBeforeIt() {
    hold(KEEP, ROOT);
    for (String machine : List.of("db1", "db2")) {
      long revision = rounds.state().revisions().newest();

      rename(withAssets("name,address\n" + machine + ",10.0.0.4\n"));

      var revisions = new NextControllerState(rounds.state()).revisions();
      assertThat(revisions.isUnchangedSince("/v1/holds/h", revision)).isFalse();
    }
  }

  @Test
  void soDoesTheEndOfARestore() {
    hold(KEEP, ROOT);
    var options = new Restore.Options("", null, false, false, false);
    var restore =
        new StoredRestore(
            new StoredRestore.Request(StoredRestore.Source.sent("monday", 0), options, "admin", 0),
            StoredRestore.Progress.NONE.at(Restore.Step.FINISHING));
    change(it -> it.withRestore(restore));
    long revision = rounds.state().revisions().newest();

    change(it -> it.withRestore(restore.with(restore.progress().at(Restore.Step.FINISHED))));

    var revisions = new NextControllerState(rounds.state()).revisions();
    assertThat(revisions.isUnchangedSince("/v1/holds/h", revision)).isFalse();
  }

  @Test
  void beforeTheFinalizeEveryLinkIsKeptAndABackupProtectsItselfFromEarlierReleases() {
    change(it -> it.withFeatureLevel(FeatureLevels.THIRD));
    Link old = send(OTHER, nowMillis()).getFirst();
    rename(withAssets("name,address\ndb1,10.0.0.5\n"));
    calendarAheadMillis += HOUR;
    hold(KEEP, ROOT);
    var backups = new HoldCheck(new Renamings());

    assertThat(isDropped(old)).isFalse();
    assertThat(backups.forBackup(metadata())).containsKey("until-holds-are-mended");
    change(it -> it.withFeatureLevel(FeatureLevels.FOURTH));
    assertThat(isDropped(old)).isFalse();
    assertThat(backups.forBackup(metadata())).containsOnlyKeys("h");
  }

  private boolean isDropped(Link link) {
    return matches(cut(false, KEEP), link);
  }

  private static String predicateOn(RandomLogs draw, Link link) {
    String name = draw.oneOf(List.of(link.src(), link.dst()));
    int at = 1 + draw.random().nextInt(name.length() - 1);
    String test =
        draw.oneOf(
            List.of(
                "e == '%s'".formatted(name),
                "e.startsWith('%s')".formatted(name.substring(0, at)),
                "e.endsWith('%s')".formatted(name.substring(at)),
                "e.matches('^%s[^/]+$')".formatted(name.substring(0, at).replace("$", "[$]")),
                "size(e) == " + name.length()));
    return "[src, dst].exists(e, %s)".formatted(test);
  }

  private void hold(String keep, Author author) {
    decide(state -> HoldUpdater.set(state, new SetHold("h", keep, 1, author, nowMillis())));
  }

  private void schedule(String drop) {
    var request = new SetPolicy("p", new Policy.Schedule(drop, 60), ROOT, nowMillis());
    decide(state -> PolicyUpdater.set(state, request));
  }

  /** What the controller makes of a cut of everything from a node that knows of no doubt. */
  private Formula cut(boolean isSchedule, String keep) {
    String drop = isSchedule ? "!(" + keep + ")" : "true";
    var spec = new JobSpec(Job.Kind.CUT, "c", drop, compile(drop), null, "root", nowMillis());
    var pendingState = new NextControllerState(rounds.state());
    jobs.place(
        pendingState,
        new SubmitJob(
            spec.sparing(isSchedule ? null : compile(keep)),
            StoredHold.predicates(metadata().retention().holds()),
            JobAndAuditArchive.Lookup.NOTHING,
            ROOT,
            isSchedule
                ? new PolicyDecision("p", metadata().retention().policies().get("p"), 0)
                : null));
    return pendingState.metadata().jobs().all().getLast().spec().drops();
  }

  private static Formula compile(String predicate) {
    return PredicateCompiler.compile(predicate, Instant.EPOCH);
  }

  private static boolean matches(Formula formula, Link link) {
    var builder = new ChunkBuilder();
    builder.add(link);
    return !LinkPredicate.of(formula).matches(builder.take()).isEmpty();
  }
}
