package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.api.Status;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.node.PlannedStop;
import io.ringstream.platform.config.FoundingPermit;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.shard.index.IndexFiles;
import io.ringstream.simulation.EventCounts.Event;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One seed's run: a storm of faults and work, a calm in which all must repair, and the verdict. */
final class Simulation {
  private static final long REPAIR_WITHIN_MICROS = 90 * SECOND;

  /** A listing has that time for so many pages, and must keep up their pace on further ones. */
  private static final int PAGES_IN_TIME = 500;

  /** No run stores the links for more. */
  private static final int MOST_PAGES = 10_000;

  private final World world;
  private final Fleet fleet;
  private final Oracle oracle = new Oracle();
  private final Sensors sensors;
  private final Analysts analysts;
  private final Investigators investigators;
  private final Operators operators;
  private final Watchers watchers;
  private final HoldSetter holds;
  private final FencedChanges changes;
  private final PolicySetter policies;
  private final ViewUsers views;
  private final ZoneFaults zoneFaults;
  private Object lastWord;

  /** {@code trace} digests every message and reply, with its time. */
  record Outcome(long trace, EventCounts histogram) {}

  private Simulation(World world, Path root) {
    this.world = world;
    this.fleet = new Fleet(world, Shape.draw(world), root);
    this.sensors = new Sensors(world, fleet, oracle);
    this.analysts = new Analysts(world, fleet, oracle);
    this.investigators = new Investigators(world, fleet, oracle, analysts);
    this.changes = new FencedChanges(world, fleet);
    this.policies = new PolicySetter(world, fleet, changes);
    this.operators = new Operators(world, fleet, oracle, policies::criterionOf);
    this.watchers = new Watchers(world, fleet, oracle);
    this.zoneFaults = new ZoneFaults(world, fleet);
    this.holds = new HoldSetter(world, fleet, changes);
    this.views = new ViewUsers(world, fleet, oracle);
  }

  /** {@code narrator} may be null. */
  static Outcome run(long seed, Consumer<String> narrator) {
    var world = new World(seed, narrator);
    try (FileSystem disks = Jimfs.newFileSystem(Configuration.unix())) {
      if (UndoneRounds.areIn(seed)) {
        new UndoneRounds(world, disks.getPath("/")).run();
      } else {
        new Simulation(world, disks.getPath("/")).run(Stalls.areIn(seed));
      }
    } catch (IOException | RuntimeException | Error failure) {
      throw new AssertionError(
          "Seed %d fails at %.3f s; replay it with: bin/simulate %d%n%s"
              .formatted(seed, world.nowMicros() / (double) SECOND, seed, failure.getMessage()),
          failure);
    }
    return new Outcome(world.trace(), world.histogram());
  }

  private void run(boolean hasStalls) {
    world.note(0, () -> fleet.shape().toString());
    fleet.hosts().forEach(host -> world.after(world.around(100 * MILLI), host::start));
    permitFounding();
    new Storm(world, fleet, sensors).start();
    new ForestInspector(world, fleet).start();
    new EraRunInspector(world, fleet).start();
    if (world.hasZones()) {
      zoneFaults.start();
    }
    if (world.hasTakeovers()) {
      new RingFaults(world, fleet).start();
    }
    sensors.start();
    analysts.start();
    if (hasStalls) {
      new Stalls(world, fleet, sensors, analysts).start();
    }
    investigators.start();
    operators.start();
    var follower = new ChangeFollower(world, fleet, oracle, null);
    follower.start(() -> true);
    watchers.start();
    holds.start();
    policies.start();
    if (world.hasViews()) {
      views.start();
    }
    var grower = new ShardGrower(world, fleet, sensors);
    if (world.addsShards()) {
      grower.start();
    }
    world.runFor(world.between(10 * SECOND, 45 * SECOND));

    world.note(0, () -> "the storm is over");
    fleet.calm();
    // A request to drain a node or to lift a mute may still be on its way.
    world.runFor(10 * SECOND);
    if (world.addsShards()) {
      demand("shards are added, and all take links", grower::review);
    }
    demand("the policy is removed", policies::remove);
    demand("every hold is lifted", holds::liftAll);
    demand(
        "every node is a working member",
        met ->
            fleet.ask(
                node ->
                    node.nodes().admit(fleet.hosts().getLast().id(), Author.cluster("operator")),
                roll -> tell(met, roll, true),
                refusal -> tell(met, refusal, false)));
    settle();
    if (world.hasSmallJobs()) {
      runSmallJobs();
    }
    if (world.hasZones()) {
      restartInGoodOrder(world.oneOf(fleet.hosts()));
      goOnWithoutAZone(zoneFaults.anyZone());
    } else if (fleet.shape().nodes() >= ClusterMetadata.REPLICAS && world.chance(0.5)) {
      goOnWithout(world.oneOf(fleet.hosts()));
    }
    if (fleet.shape().nodes() >= ControllerRollBack.LEAST_NODES) {
      rollBackTheController();
    }
    demandAnswers(Iterables.concat(analysts.questions(), investigators.questions(true)));
    demandAllChanges(follower);
    if (world.hasViews()) {
      demand("every view is ready", met -> views.review(word -> lastWord = word, met));
      demandAnswers(views.questions());
      views.followers().forEach(this::demandAllChanges);
      demand("every view is deleted", views::deleteAll);
    }

    if (world.hasIndicators()) {
      demand("the watched view is deleted after its watch", watchers::leaveTheView);
    }

    demand("no disk has files of a former generation", this::reviewGenerations);
    demand("an alert for every name that matches, posted to its webhook", watchers::review);
    oracle.judge();
    watchers.judge(holds.auditLog());
    changes.judge(holds.auditLog());
    operators.judge(Sets.union(holds.findings().cancelled(), policies.judge(holds.auditLog())));
    operators.judgeTags(holds.auditLog(), holds.findings().holdsByCut());
    judgeDisks();
  }

  private void runSmallJobs() {
    var jobs = new SmallJobs(world, fleet, oracle, operators, analysts);
    for (int job = 0; job < SmallJobs.JOBS; job++) {
      IntStream.range(0, world.between(0, 8)).forEach(_ -> sensors.sendNext());
      settle();
      jobs.order(job);
      settle();
      demandAnswers(jobs.census());
    }
  }

  /** Every cut has been reported purged. */
  private void judgeDisks() {
    Set<Link> survivors =
        oracle.at(Long.MAX_VALUE).links().stream()
            .map(Simulation::untagged)
            .collect(Collectors.toSet());
    Set<String> names =
        survivors.stream()
            .flatMap(link -> Stream.of(link.src(), link.dst()))
            .collect(Collectors.toSet());
    for (Host host : fleet.hosts()) {
      assertThat(IndexFiles.namesUnder(host.disk().data()))
          .as("the names in the index of node %d", host.id())
          .allMatch(name -> names.contains(name) || name.startsWith("lone:"));
      for (Link link : host.disk().linksInSegments()) {
        assertThat(Sensors.isAnonymous(link) || survivors.contains(untagged(link)))
            .as("node %d may keep %s", host.id(), link)
            .isTrue();
      }
    }
  }

  /** A disk may lose its permit before the first founding, and the operator then gives another. */
  private void permitFounding() {
    List<Path> folders = fleet.hosts().stream().map(host -> host.disk().data()).toList();
    if (folders.stream().noneMatch(data -> Files.exists(data.resolve("plan")))) {
      folders.forEach(data -> new FoundingPermit(data).grant(Instant.EPOCH));
    }
    world.after(SECOND, this::permitFounding);
  }

  private static Link untagged(Link link) {
    return link.withTags(List.of());
  }

  /** Nothing but a purge may wait for one lost node, whatever the storm has left behind. */
  private void goOnWithout(Host lost) {
    operators.place(Job.Kind.CUT, Criterion.draw(world));
    IntStream.range(0, 5).forEach(_ -> sensors.sendNext());
    world.runFor(world.around(200 * MILLI));
    world.happened(Event.LOST_FOR_GOOD, "node " + lost.id());
    lost.kill(world.chance(0.5));
    lost.disk().wipe();
    if (fleet.shape().nodes() >= 5 && world.chance(0.7)) {
      restartOthers(lost);
    }
    IntStream.range(0, 5).forEach(_ -> sensors.sendNext());
    demand(
        "every batch is acknowledged without node " + lost.id(),
        met -> met.accept(sensors.areSettled()));
    demand(
        "every order ends without node " + lost.id(),
        met -> operators.review(Operators::hasEnded, met));
    learnHolds();
    demandAFreshAnswer();
    lost.start();
    settle();
  }

  private void restartInGoodOrder(Host host) {
    demandThatAllIsSpread();
    CompletableFuture<PlannedStop.Outcome> outcome = zoneFaults.restart(host);
    IntStream.range(0, 5).forEach(_ -> sensors.sendNext());
    demand("node " + host.id() + " stops", met -> met.accept(outcome.isDone()));
    assertThat(outcome).isCompletedWithValue(PlannedStop.Outcome.HANDED_OVER);
    settle();
  }

  /** The zone is lost with its disks during a cut, and later all other nodes lose power. */
  private void goOnWithoutAZone(List<Host> zone) {
    demandThatAllIsSpread();
    demandAFreshAnswer();
    operators.place(Job.Kind.CUT, Criterion.draw(world));
    IntStream.range(0, 5).forEach(_ -> sensors.sendNext());
    world.runFor(world.around(300 * MILLI));
    world.happened(Event.LOST_FOR_GOOD, "the zone of node " + zone.getFirst().id());
    for (Host host : zone) {
      host.keepDown(true);
      host.kill(true);
      host.disk().wipe();
    }
    long lostMicros = world.nowMicros();
    demandAFreshAnswer();
    assertThat(world.nowMicros() - lostMicros)
        .as("microseconds without a fresh answer")
        .isLessThan(10 * SECOND);
    demand("every batch is acknowledged without the zone", met -> met.accept(sensors.areSettled()));
    demand("every order ends without the zone", met -> operators.review(Operators::hasEnded, met));
    demandReply(
        "the zone's replicas are made up elsewhere",
        node -> node.nodes().roll(),
        roll -> zone.stream().allMatch(host -> roll.node(host.id()).orElseThrow().holds() == 0));

    world.happened(Event.POWER_CUT_AFTER_LOSS, "");
    fleet.hosts().stream()
        .filter(host -> !zone.contains(host))
        .forEach(host -> zoneFaults.crash(host, true));
    learnHolds();
    demandAFreshAnswer();
    assertThat(zone).noneMatch(Host::isUp);

    zone.forEach(host -> host.keepDown(false));
    zone.forEach(Host::start);
    world.runFor(world.around(2 * SECOND));
    zoneFaults.crash(world.oneOf(fleet.hosts()), true);
    demandThatAllIsSpread();
    settle();
  }

  private void demandThatAllIsSpread() {
    demandReply(
        "everything is spread over the zones",
        ClusterApi::status,
        status ->
            status.whole()
                && status.spread()
                && status.nodes().stream().noneMatch(Status.Node::slow)
                && fleet.hosts().stream().allMatch(Host::isUp));
  }

  private <T> void demandReply(
      String what, Function<ClusterApi, CompletableFuture<T>> request, Predicate<T> wanted) {
    demand(
        what,
        met ->
            fleet.ask(
                request,
                reply -> tell(met, reply, wanted.test(reply)),
                refusal -> tell(met, refusal, false)));
  }

  /**
   * The cluster may refuse while the fifth member is away, and must have lost nothing afterwards.
   */
  private void rollBackTheController() {
    new ControllerRollBack(world, fleet)
        .strike(() -> IntStream.range(0, 5).forEach(_ -> sensors.sendNext()));
    world.runFor(world.between(SECOND, 15 * SECOND));
    fleet.hosts().forEach(Host::start);
    settle();
  }

  /** The oracle cannot work out a graph until it knows the holds of every cut that is done. */
  private void learnHolds() {
    demand("the audit log can be read", holds::readAuditLog);
    oracle.learnHolds(holds.findings().holdsByCut());
  }

  /** At once, or while the lost node's copies are being made elsewhere. */
  private void restartOthers(Host lost) {
    world.runFor(world.between(0, world.oneOf(List.of(MILLI, 4 * SECOND, 10 * SECOND))));
    List<Host> others = fleet.hosts().stream().filter(host -> host != lost).toList();
    boolean powerCut = world.chance(0.5);
    world.happened(powerCut ? Event.POWER_CUT_AFTER_LOSS : Event.RESTART_AFTER_LOSS, "");
    for (Host host : powerCut ? others : List.of(world.oneOf(others))) {
      host.kill(powerCut);
      world.after(world.around(SECOND), host::start);
    }
  }

  private void settle() {
    demand("every batch is acknowledged", met -> met.accept(sensors.areSettled()));

    demand(
        "every order has ended, and every cut is purged",
        met -> operators.review(Operators::isSettled, met));
    learnHolds();
    for (Host host : fleet.hosts()) {
      demand(
          "node " + host.id() + " says that the cluster is healthy",
          met ->
              fleet.ask(
                  host,
                  ClusterApi::status,
                  status -> tell(met, status, status.whole()),
                  refusal -> tell(met, refusal, false)));
    }
  }

  private void reviewGenerations(Consumer<Boolean> met) {
    fleet.ask(
        ClusterApi::status,
        status -> {
          List<Long> current = status.generations().stream().map(Status.Generation::id).toList();
          tell(
              met,
              status,
              fleet.hosts().stream()
                  .allMatch(host -> current.containsAll(host.disk().generations())));
        },
        refusal -> tell(met, refusal, false));
  }

  private void demandAllChanges(ChangeFollower follower) {
    long newest = oracle.highestSeen();
    demand("the changes up to watermark " + newest, met -> follower.review(newest, met));
  }

  private void demandAFreshAnswer() {
    demand(
        "a fresh answer",
        met ->
            analysts
                .summary()
                .ask(
                    Freshness.FRESH,
                    answer -> tell(met, answer, true),
                    refusal -> tell(met, refusal, false)));
  }

  private void demandAnswers(Iterable<Analysts.Question> questions) {
    Freshness freshness = Freshness.FRESH;
    for (Analysts.Question question : questions) {
      demand(
          "an answer with " + freshness,
          () ->
              REPAIR_WITHIN_MICROS
                  * Math.clamp(question.fullPages() + 1, PAGES_IN_TIME, MOST_PAGES)
                  / PAGES_IN_TIME,
          met ->
              question.ask(
                  freshness,
                  answer -> tell(met, answer, true),
                  refusal -> tell(met, refusal, false)));
    }
  }

  private void tell(Consumer<Boolean> met, Object word, boolean isMet) {
    lastWord = word;
    met.accept(isMet);
  }

  /** Tries again and again, until the attempt reports success. */
  private void demand(String what, Consumer<Consumer<Boolean>> attempt) {
    demand(what, () -> REPAIR_WITHIN_MICROS, attempt);
  }

  private void demand(String what, LongSupplier withinMicros, Consumer<Consumer<Boolean>> attempt) {
    var met = new AtomicBoolean();
    long start = world.nowMicros();
    LongSupplier leftMicros = () -> start + withinMicros.getAsLong() - world.nowMicros();
    lastWord = "nothing";
    retry(attempt, met);
    while (!world.runUntil(met::get, leftMicros.getAsLong())) {
      if (leftMicros.getAsLong() <= 0) {
        throw new AssertionError("No progress towards: " + what + "\nLast heard: " + lastWord);
      }
    }
  }

  private void retry(Consumer<Consumer<Boolean>> attempt, AtomicBoolean met) {
    attempt.accept(
        success -> {
          met.set(success);
          if (!success) {
            world.after(500 * MILLI, () -> retry(attempt, met));
          }
        });
  }
}
