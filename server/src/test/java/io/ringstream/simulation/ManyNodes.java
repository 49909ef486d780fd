package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.api.Status;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.forest.Stage;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.config.MemoryBudget;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Counts the messages of a large, calm cluster: idle, under two loads and during a cut. It checks
 * every answer. journal/many-nodes.md has the command and the results.
 */
final class ManyNodes {
  /** Its network has the shortest delay, 0.12 ms on average. */
  private static final long SEED = Long.getLong("seed", 1_000_019);

  /** With {@code -Dmessage.micros=225}, each end pays for a message as a virtual machine did. */
  private static final long MESSAGE_MICROS = Long.getLong("message.micros", 0);

  /** With {@code -Dweak.every=16}, one node in 16 pays {@code weak.factor} times as much. */
  private static final int WEAK_EVERY = Integer.getInteger("weak.every", Integer.MAX_VALUE);

  private static final int WEAK_FACTOR = Integer.getInteger("weak.factor", 3);

  /** With {@code -Dstalls=5}, five times a second some node loses its core for 50 to 300 ms. */
  private static final int STALLS_PER_SECOND = Integer.getInteger("stalls", 0);

  private static final int BATCHES_PER_NODE_SECOND = 14;
  private static final int SCAN_ATTACKS_PER_BATCH = 32;
  private static final int QUESTIONS_PER_SECOND = 20;
  private static final long PATIENCE_MICROS = 120 * SECOND;

  private final World world = new World(SEED, null);
  private final WormScan scan;
  private final Fleet fleet;
  private final int nodes;
  private int unanswered;
  private int refusals;

  /** Stages and builds are those of a node of 2 GB. Caches are smaller, so that all nodes fit. */
  private ManyNodes(int nodes, Path root) {
    MemoryBudget budget = MemoryBudget.of(2048 * MemoryBudget.MIB, Long.MAX_VALUE);
    int blocks = Stage.capacityOf(budget.stageBytes());
    var limits =
        new ForestMemoryLimits(
            blocks, MemoryBudget.MIB, MemoryBudget.MIB, 1 << 17, budget.buildBytes());
    var shape =
        new Shape(
            nodes, nodes, blocks, 0, 10_000, Duration.ofMinutes(2), Duration.ofHours(1), 20, 0);
    this.nodes = nodes;
    this.fleet = new Fleet(world, shape, root);
    this.scan = new WormScan(world.split());
    fleet.hosts().forEach(host -> host.setMemory(budget, limits));
  }

  /** Takes the number of nodes, and the seconds that the scan lasts. */
  public static void main(String[] args) throws IOException {
    try (FileSystem disks =
        Jimfs.newFileSystem(Configuration.unix().toBuilder().setMaxSize(64L << 30).build())) {
      new ManyNodes(Integer.parseInt(args[0]), disks.getPath("/")).run(Integer.parseInt(args[1]));
    }
  }

  private void run(int scanSeconds) {
    fleet.calm();
    world.runFor(30 * SECOND);
    await(ClusterApi::status, Status::whole);
    robSomeNodes();
    measure("Idle", this::idle);
    measure("Ordinary load", () -> load(Integer.getInteger("ordinary.seconds", 5), 1));
    measure("Scan", () -> load(scanSeconds, SCAN_ATTACKS_PER_BATCH));
    check(false);
    if (!Boolean.getBoolean("without.cut")) {
      measure("Cut", this::cut);
      check(true);
    }
    System.out.println("Every answer was right.");
  }

  /** The phase returns how many links it dealt with. */
  private void measure(String name, LongSupplier phase) {
    System.out.println(name + ", " + nodes + " nodes");
    var traffic = new Traffic(nodes);
    fleet
        .network()
        .measure(
            (from, to, kind, requests, bytes) -> {
              traffic.add(from, to, kind, requests, bytes);
              chargeForAMessage(from);
              chargeForAMessage(to);
            });
    refusals = 0;
    long start = world.nowMicros();
    long links = phase.getAsLong();
    double seconds = (world.nowMicros() - start) / (double) SECOND;
    System.out.printf("  %d links, %.2f s, %d refusals%n", links, seconds, refusals);
    fleet.network().measure((_, _, _, _, _) -> {});
    int controller = ask(ClusterApi::status).controlLeader();
    Path plan = fleet.hosts().get(controller).disk().data().resolve("plan");
    try {
      ForestGeneration serving = MetadataCache.read(plan).forests().serving();
      System.out.printf("  The stored metadata has %d bytes.%n", Files.size(plan));
      traffic.print(
          seconds,
          links,
          Map.of("controller", controller, "head", serving.head(), "builder", serving.builder()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void chargeForAMessage(int node) {
    boolean isWeak = (node + 1) % WEAK_EVERY == 0;
    fleet.hosts().get(node).life().charge(isWeak ? MESSAGE_MICROS * WEAK_FACTOR : MESSAGE_MICROS);
  }

  /** With {@code -Dstolen=12,31}, those nodes lose three tenths of their time to their hosts. */
  private void robSomeNodes() {
    String robbed = System.getProperty("stolen");
    if (robbed != null) {
      Splitter.on(',')
          .split(robbed)
          .forEach(id -> fleet.hosts().get(Integer.parseInt(id)).beStolenFrom());
      world.runFor(50 * SECOND);
    }
  }

  private long idle() {
    world.runFor(5 * SECOND);
    return 0;
  }

  private long load(int seconds, int attacksPerBatch) {
    int before = scan.links();
    var saveMillis = new ArrayList<Long>();
    var answerMillis = new ArrayList<Long>();
    var sendToAnswerMillis = new ArrayList<Long>();
    scatter(
        seconds,
        BATCHES_PER_NODE_SECOND * nodes,
        () -> save(scan.next(attacksPerBatch), saveMillis, sendToAnswerMillis));
    scatter(seconds, QUESTIONS_PER_SECOND, () -> askConnected(world.nowMicros(), answerMillis));
    scatter(
        seconds,
        STALLS_PER_SECOND,
        () -> world.oneOf(fleet.hosts()).life().charge(world.between(50 * MILLI, 300 * MILLI)));
    world.runFor(seconds * SECOND);
    assertThat(world.runUntil(() -> unanswered == 0, PATIENCE_MICROS)).isTrue();
    printWaits("saves", saveMillis);
    printWaits("fresh answers", answerMillis);
    printWaits("send to answer", sendToAnswerMillis);
    return scan.links() - before;
  }

  private static void printWaits(String what, List<Long> millis) {
    millis.sort(null);
    System.out.printf(
        "  %s: median %d ms, p99 %d ms, slowest %d ms%n",
        what,
        millis.get(millis.size() / 2),
        millis.get(millis.size() * 99 / 100),
        millis.getLast());
  }

  private void scatter(int seconds, int perSecond, Runnable action) {
    for (int i = 0; i < seconds * perSecond; i++) {
      world.after(world.between(0, seconds * SECOND), action);
    }
  }

  private void save(
      WormScan.Pending pending, List<Long> saveMillis, List<Long> sendToAnswerMillis) {
    long start = world.nowMicros();
    retry(
        node -> node.links().save(pending.batch()),
        _ -> {
          pending.onSaved().run();
          saveMillis.add((world.nowMicros() - start) / MILLI);
          if (world.chance(QUESTIONS_PER_SECOND / (double) (BATCHES_PER_NODE_SECOND * nodes))) {
            askConnected(start, sendToAnswerMillis);
          }
        });
  }

  private void askConnected(long start, List<Long> answerMillis) {
    int one = world.between(0, WormScan.NETWORKS - 1);
    int other = world.chance(0.5) ? one : world.between(0, WormScan.NETWORKS - 1);
    if (!scan.hasSaved(one)) {
      return;
    }
    String a = WormScan.name(scan.savedHost(one));
    String b = WormScan.name(scan.savedHost(other));
    retry(
        node -> node.questions().connected(a, b, Freshness.FRESH),
        answer -> {
          assertThat(answer.connected()).as("%s and %s", a, b).isEqualTo(one == other);
          answerMillis.add((world.nowMicros() - start) / MILLI);
        });
  }

  private long cut() {
    Author author = Author.cluster("operator");
    ask(node -> node.jobs().place(Job.Kind.CUT, "cut", WormScan.CUT, null, author));
    Job cut = await(node -> node.jobs().find(Job.Kind.CUT, "cut"), Operators::hasEnded);
    assertThat(cut.state()).isEqualTo(Job.State.DONE);
    return scan.links();
  }

  /** Compares the summary, and the sizes of about fifty groups. Every group is a tree. */
  private void check(boolean isCut) {
    int[] sizes = scan.groupSizes(isCut);
    int[] roots = IntStream.range(0, sizes.length).filter(host -> sizes[host] > 0).toArray();
    IntSummaryStatistics groups = IntStream.of(roots).map(root -> sizes[root]).summaryStatistics();
    Answer.Summary summary = ask(node -> node.questions().summary(Freshness.FRESH));
    assertThat(summary.links()).isEqualTo(groups.getSum() - groups.getCount());
    assertThat(summary.entities()).isEqualTo(groups.getSum());
    assertThat(summary.groups()).isEqualTo(groups.getCount());
    assertThat(summary.largest()).isEqualTo(groups.getMax());
    for (int i = 0; i < roots.length; i += Math.ceilDiv(roots.length, 50)) {
      String name = WormScan.name(roots[i]);
      assertThat(ask(node -> node.questions().group(name, Freshness.FRESH)).size())
          .isEqualTo(sizes[roots[i]]);
    }
    System.out.println("Checked " + summary);
  }

  private <T> T await(Function<ClusterApi, CompletableFuture<T>> request, Predicate<T> wanted) {
    long deadline = world.nowMicros() + PATIENCE_MICROS;
    T reply = ask(request);
    while (!wanted.test(reply)) {
      assertThat(world.nowMicros()).as("still %s", reply).isLessThan(deadline);
      world.runFor(250 * MILLI);
      reply = ask(request);
    }
    return reply;
  }

  private <T> T ask(Function<ClusterApi, CompletableFuture<T>> request) {
    var reply = new AtomicReference<T>();
    retry(request, reply::set);
    assertThat(world.runUntil(() -> reply.get() != null, PATIENCE_MICROS)).isTrue();
    return reply.get();
  }

  private <T> void retry(Function<ClusterApi, CompletableFuture<T>> request, Consumer<T> replied) {
    unanswered++;
    fleet.ask(
        request,
        replied.andThen(_ -> unanswered--),
        refusal -> {
          Analysts.temporary(refusal);
          refusals++;
          world.after(
              100 * MILLI,
              () -> {
                unanswered--;
                retry(request, replied);
              });
        });
  }
}
