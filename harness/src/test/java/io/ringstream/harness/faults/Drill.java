package io.ringstream.harness.faults;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.api.Status;
import io.ringstream.api.Watch;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Promises;
import io.ringstream.harness.Ring;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.cluster.PortBlock;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.recorder.Routine;
import io.ringstream.harness.workload.Indicators;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A cluster under recorded load, for a test to harm. Sensors send throughout, and analysts ask all
 * five kinds of question, fresh and stale, of every node. Two watches raise alerts.
 */
final class Drill implements AutoCloseable {
  /**
   * It has a base and at least six retired stages once it is under load, and every node is a member
   * of the controller.
   */
  static final ClusterSpec FIVE_NODES = ClusterSpec.ofNodes(5).withForestMemory("8m");

  /**
   * Two nodes are not members of the controller, and some members of the controller share no shard.
   */
  static final ClusterSpec SEVEN_NODES = ClusterSpec.ofNodes(7).withForestMemory("8m");

  /** How long a test watches for something that must not happen: several rounds of elections. */
  static final Duration VIGIL = Duration.ofSeconds(10);

  static final Question FRESH_SUMMARY = Question.summary(Freshness.FRESH);
  static final String REBUILT_FROM_SHARDS = "is missing, so a replacement is built";

  private static final int ANALYSTS = 12;
  private static final int WATCHED_BATCHES = 12_000;

  /** The opening of a {@link Grind}, and six seconds' worth of its steady load. */
  private static final int BATCHES_BEFORE_FAULTS = Grind.ECHOES + 2_000;

  private static final int MIN_TAGGED_LINKS = 16_000;
  private static final Pace OPENING = Pace.of(100_000).withoutProbes();
  private static final Pace STEADY = Pace.of(15_000).withoutProbes();
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  final Network network;
  final Nodes nodes;
  final Recorder recorder;
  final Routine routine = new Routine();
  private final LocalCluster cluster;

  private record AuditPage(List<AuditEntry> entries) {}

  /** Nothing is sent or asked yet. */
  Drill(Clusters clusters, ClusterSpec spec, Workload workload) {
    // Nodes that start so often would spend a third of their time in the optimising compiler.
    this(clusters, spec, workload, "-XX:TieredStopAtLevel=1");
  }

  Drill(Clusters clusters, ClusterSpec spec, Workload workload, String javaOption) {
    PortBlock ports = PortBlock.claim();
    network = new Network(ports.first(), spec.nodes());
    cluster = clusters.start(Saboteur.within(spec, "RINGSTREAM_JAVA_OPTS=" + javaOption), ports);
    nodes = new Nodes(cluster);
    recorder = new Recorder(cluster.client(), workload);
  }

  /** Returns with the opening of a {@link Grind} saved, a tagging and a mute done, and load on. */
  static Drill underLoad(Clusters clusters, ClusterSpec spec) {
    return underLoad(clusters, spec, _ -> {});
  }

  /**
   * The jobs, and {@code early} before them, come when the links are as many as in an opening, but
   * the entities only an eighth. So the forest has both a base and retired stages, which a later
   * job would merge into a new base. Senders run meanwhile, and the mute also hides later links.
   */
  static Drill underLoad(Clusters clusters, ClusterSpec spec, Consumer<Drill> early) {
    var grind = Grind.withEchoes();
    var drill = new Drill(clusters, spec, grind);
    try {
      drill.recorder.hireAnalysts(ANALYSTS);
      drill.setWatches(Grind.ECHOES + Grind.OPENING_BATCHES, Grind.ECHOES + WATCHED_BATCHES);
      double beforeJobs = (double) Grind.OPENING_BATCHES / grind.batches();
      drill.recorder.sendUpTo(beforeJobs, OPENING);
      drill.recorder.awaitSent(beforeJobs);
      early.accept(drill);
      drill.recorder.sendUpTo((double) Grind.END_OF_ECHOES / grind.batches(), STEADY);
      assertThat(drill.carryOut(drill.routine.nextDense()).matched())
          .as("tagged links")
          .isGreaterThan(MIN_TAGGED_LINKS);
      Instruction mute = drill.routine.next();
      drill.startBuilding(mute);
      drill.recorder.sendUpTo((double) BATCHES_BEFORE_FAULTS / grind.batches(), OPENING);
      drill.recorder.sendUpTo(1, STEADY);
      assertThat(drill.awaitDone(mute).matched()).as("muted links").isPositive();
      drill.awaitStatus(
          "the opening to be saved",
          status -> status.linksSaved() >= (long) BATCHES_BEFORE_FAULTS * grind.linksPerBatch());
      if (spec.nodes() == FIVE_NODES.nodes() && spec.options().containsAll(FIVE_NODES.options())) {
        drill.awaitStatus("a base and six stages", status -> Ring.retiredStages(status) >= 1 + 6);
      }
      drill.awaitHealthy();
      return drill;
    } catch (RuntimeException | AssertionError e) {
      drill.close();
      throw e;
    }
  }

  /** A base has the links that were saved when its generation began, however late that is. */
  private void startBuilding(Instruction job) {
    long before = newestGeneration(awaitStatus("a status", _ -> true));
    recorder.job(job);
    awaitStatus("a generation for " + job, status -> newestGeneration(status) > before);
  }

  private static long newestGeneration(Status status) {
    return status.generations().stream().mapToLong(Status.Generation::id).max().orElseThrow();
  }

  /** The names are spread over a few minutes of load, so that alerts fall due during the faults. */
  void setWatches(int targetBatches, int watchedBatches) {
    Workload load = recorder.workload();
    List<String> targets = Indicators.from(load, targetBatches, 20, 1);
    recorder.watch(
        "seen", Watch.Definition.of(Indicators.from(load, watchedBatches, 2_000, 2), null));
    recorder.watch(
        "joined", Watch.Definition.of(Indicators.from(load, watchedBatches, 2_000, 3), targets));
  }

  /** Waits for the cluster to be whole, and finds the node in that role. */
  int find(Role role) {
    awaitHealthy();
    Status status = awaitStatus("a " + role, seen -> role.in(seen).isPresent());
    int node = role.in(status).orElseThrow();
    nodes.note("node " + node + " is " + role + " in " + status);
    return node;
  }

  /** Empty if the node says nothing, or cannot reach the controller. */
  Optional<Status> statusAt(int node) {
    return Client.statusIn(cluster.endpoint(node).send(Client.STATUS));
  }

  Status awaitStatus(String what, Predicate<Status> wanted) {
    return awaitStatus(what, List.of(), wanted);
  }

  /** Asks none of the {@code absent}. */
  Status awaitStatus(String what, Collection<Integer> absent, Predicate<Status> wanted) {
    return await(what, () -> statusAt(anyBut(absent)), seen -> seen.filter(wanted).isPresent())
        .orElseThrow();
  }

  /** Proves that the cluster has missed those nodes, and that it does all its work without them. */
  void awaitServiceWithout(Collection<Integer> absent) {
    awaitStatus(
        "nodes " + absent + " to be missed, and every shard to be led",
        absent,
        status ->
            !status.whole()
                && absent.stream().noneMatch(node -> status.nodes().get(node).up())
                && status.shards().stream().allMatch(shard -> shard.leader() != null));
    awaitProgress(absent);
  }

  void awaitServiceWithout(int node) {
    awaitServiceWithout(List.of(node));
  }

  /** Waits until more links have been saved, and then for a fresh answer. */
  void awaitProgress(Collection<Integer> absent) {
    long saved = awaitStatus("a status", absent, _ -> true).linksSaved();
    awaitStatus("more links", absent, status -> status.linksSaved() > saved);
    await("a fresh answer", () -> recorder.askAt(anyBut(absent), FRESH_SUMMARY), Reply::isSuccess);
  }

  /** Waits until every node says that the cluster is healthy, and gives a fresh answer. */
  void awaitHealthy() {
    for (int node : nodes.all()) {
      await(
          "node " + node + " to be healthy",
          () -> statusAt(node),
          seen -> seen.filter(Status::whole).isPresent());
      await(
          "a fresh answer from node " + node,
          () -> recorder.askAt(node, FRESH_SUMMARY),
          Reply::isSuccess);
    }
  }

  /** Waits until the cluster is healthy, and describes the generation that answers. */
  Status.Generation serving() {
    awaitHealthy();
    return Ring.serving(awaitStatus("a whole cluster", Status::whole));
  }

  /** Starts a node, and asks it questions from its first moment until it has caught up. */
  void bringBack(int node) {
    nodes.restart(node);
    await(
        "node " + node + " to answer again",
        () -> {
          recorder.interrogate(node);
          return recorder.askAt(node, FRESH_SUMMARY);
        },
        Reply::isSuccess);
  }

  /** Waits until that very node has made a change, which alters no answer. */
  void changeThrough(int node) {
    var hold = Request.put("/v1/holds/through-" + node, Map.of("keep", "src == 'nobody'"));
    await(
        "a change through node " + node, () -> cluster.endpoint(node).send(hold), Reply::isSuccess);
  }

  Job carryOut(Instruction instruction) {
    recorder.job(instruction);
    return awaitDone(instruction);
  }

  Instruction cut() {
    Instruction cut = routine.nextCut();
    assertThat(carryOut(cut).dropped()).isPositive();
    return cut;
  }

  Job awaitDone(Instruction instruction) {
    Job job =
        await(instruction + " to end", () -> recorder.lastSeen(instruction), Client::hasEnded);
    assertThat(job.state()).as("%s", job).isEqualTo(Job.State.DONE);
    return job;
  }

  Job look(Instruction cut) {
    return cluster.client().cut(cut.id());
  }

  void awaitPurged(Instruction cut) {
    await(cut + " to be purged", () -> look(cut), Job::purged);
  }

  /** For after a purge: that generation serves, and no node has a file of another. */
  void assertOnlyGenerationIs(long generation) {
    assertThat(serving().id()).as("the generation that the cut began").isEqualTo(generation);
    assertThat(nodes.all().stream().flatMap(this::derivedFiles))
        .as("the files of forests and builds after the purge")
        .isNotEmpty()
        .allMatch(file -> file.matches("(forest|stages)/" + generation + "[/-].*"));
  }

  private Stream<String> derivedFiles(int node) {
    Path data = nodes.data(node);
    return Folders.files(data).keySet().stream()
        .map(file -> data.relativize(file).toString())
        .filter(file -> file.matches("(forest|stages|build)/.*"));
  }

  /** A purge has every copy close its open segment and take a snapshot. */
  void closeSegments() {
    awaitPurged(cut());
  }

  /** The first 500 entries, which is more than a drill makes. */
  List<AuditEntry> auditLog() {
    return client().send(Request.get("/v1/audit")).as(AuditPage.class).entries();
  }

  Path dir() {
    return cluster.dir();
  }

  Client client() {
    return cluster.client();
  }

  /** Makes the check again and again, for that long. */
  void watch(Duration time, Runnable check) {
    long endNanos = System.nanoTime() + time.toNanos();
    do {
      nodes.requireNoCrash();
      check.run();
      Await.sleep(BETWEEN_LOOKS);
    } while (System.nanoTime() - endNanos < 0);
  }

  <T> T await(String what, Supplier<T> look, Predicate<? super T> wanted) {
    Supplier<T> careful =
        () -> {
          nodes.requireNoCrash();
          return look.get();
        };
    T seen = Await.until(what, careful, wanted);
    nodes.note("saw " + what);
    return seen;
  }

  /**
   * Replaces the forest by one that is built from the shards alone, since answers from the old
   * forest cannot show that they still hold every link. A cut that drops links may do that. If it
   * has taken a shorter way, a cut of no links follows, which never does.
   */
  private void rebuildFromShards() {
    long old = newestGeneration(awaitStatus("a status", _ -> true));
    Instruction cut = cut();
    awaitPurged(cut);
    if (!fullBuilds().hasBegunAfter(old)) {
      cut = Instruction.cut("rebuild-after-" + cut.id(), Rule.ofNoLink());
      carryOut(cut);
    }
    int shards = awaitStatus("a status", _ -> true).shards().size();
    long kept = requireNonNull(look(cut).kept());
    await(
        "a build after generation " + old + " to have read all " + kept + " links from the shards",
        this::fullBuilds,
        builds -> builds.hasReadAll(old, shards, kept));
  }

  private FullBuilds fullBuilds() {
    return FullBuilds.in(nodes.all().stream().map(nodes::log).toList());
  }

  /** Demands a whole cluster, has all the shards read again, and judges the record. */
  History finish() {
    awaitHealthy();
    recorder.stopSending();
    recorder.audit(Freshness.FRESH);
    rebuildFromShards();
    History history = Promises.assertKept(recorder);
    awaitStatus("a whole cluster at the end", Status::whole);
    nodes.note("every promise was kept, in " + history.exchanges().count() + " exchanges");
    return history;
  }

  @Override
  public void close() {
    nodes.note("the drill ends with " + cluster.client().sendOnce(Client.STATUS));
    recorder.close();
    network.close();
  }

  int anyBut(Collection<Integer> absent) {
    List<Integer> present = nodes.all().stream().filter(node -> !absent.contains(node)).toList();
    return present.get(ThreadLocalRandom.current().nextInt(present.size()));
  }
}
