package io.ringstream.harness.faults;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.Promises;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The long drill behind {@code bin/soak}; its name keeps it out of every suite. Each round cuts all
 * but the newest links, harms a node meanwhile, weighs all nodes once the cut is purged, and spends
 * the rest of its time on further faults.
 */
class Soak {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final long SECONDS = Long.getLong("soak.seconds", 3_600);
  private static final long SEED = Long.getLong("soak.seed", 1);
  private static final long RATE = Long.getLong("soak.rate", 15_000);
  private static final Path CSV = Path.of(System.getProperty("soak.csv", "target/soak.csv"));

  private static final long ROUND_SECONDS = Math.clamp(SECONDS / 12, 5, 60);
  private static final long KEPT_LINKS = 2 * ROUND_SECONDS * RATE;
  private static final long SPARE_SECONDS = 1_200;
  private static final int ANALYSTS = 12;
  private static final int LONGEST_FAULT_MILLIS = 8_000;

  /** Only paused and cut off, so that whatever they leak has the whole time to show. */
  private static final List<Integer> ELDERS = List.of(0, 1);

  /** With the heap resident from the start, what grows in the resident size lies outside it. */
  private static final String JAVA_OPTIONS = "-XX:+AlwaysPreTouch";

  private final Workload workload = Traffic.OFFICE.of(SEED, RATE * (SECONDS + SPARE_SECONDS));
  private final SplittableRandom seeds = new SplittableRandom(SEED);
  private Drill drill;
  private List<Path> firstDisks;
  private long startNanos;

  @Test
  @Timeout(value = 7, unit = DAYS)
  void everyPromiseHoldsAndNothingCreeps() {
    ClusterSpec spec = ClusterSpec.ofNodes(5).withForestMemory("32m");
    try (var running = new Drill(clusters, spec, workload, JAVA_OPTIONS)) {
      drill = running;
      start();
      var holdings = new Holdings(drill.nodes, CSV);
      while (second() < SECONDS || holdings.samples() < Creep.MIN_SAMPLES) {
        runRound(holdings, seeds.split());
      }
      Map<String, Creep> creeps = holdings.creeps(ELDERS);
      creeps.forEach((what, creep) -> say(what + ": " + creep));
      finish();
      assertThat(creeps).allSatisfy((_, creep) -> assertThat(creep.isFound()).isFalse());
      say("Nothing crept. The samples are in " + CSV.toAbsolutePath());
    }
  }

  private void start() {
    startNanos = System.nanoTime();
    drill.recorder.hireAnalysts(ANALYSTS);
    drill.recorder.sendUpTo(1, Pace.of(RATE).withoutProbes());
    drill.awaitStatus("some links", status -> status.linksSaved() > RATE);
    firstDisks = drill.nodes.all().stream().map(drill.nodes::copyDisk).toList();
  }

  /** Each round has dice of its own, so a seed replays it however many faults fitted the last. */
  private void runRound(Holdings holdings, SplittableRandom random) {
    long endSecond = second() + ROUND_SECONDS;
    drill.awaitHealthy();
    Instruction cut = jobCut("round-" + holdings.samples());
    harmOne(random);
    say(cut + " dropped " + drill.awaitDone(cut).dropped());
    drill.awaitPurged(cut);
    holdings.sample(second());
    while (second() < endSecond) {
      harmOne(random);
    }
  }

  private void harmOne(SplittableRandom random) {
    Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
    List<Integer> exposed =
        drill.nodes.all().stream()
            .filter(node -> !fault.endsTheProcess() || !ELDERS.contains(node))
            .toList();
    int victim = exposed.get(random.nextInt(exposed.size()));
    Await.sleep(Duration.ofMillis(random.nextInt(2_000)));
    say(fault + " for node " + victim);
    Runnable end = fault.begin(drill, victim, firstDisks.get(victim));
    Await.sleep(Duration.ofMillis(random.nextInt(LONGEST_FAULT_MILLIS)));
    drill.recorder.interrogate(victim);
    end.run();
    drill.awaitHealthy();
  }

  private Instruction jobCut(String id) {
    long saved = drill.awaitStatus("a status", _ -> true).linksSaved();
    int oldestKept = (int) (Math.max(0, saved - KEPT_LINKS) / workload.linksPerBatch());
    var cut = Instruction.cut(id, Rule.before(Instant.ofEpochMilli(workload.millisAt(oldestKept))));
    drill.recorder.job(cut);
    return cut;
  }

  /** A last cut reads all the shards again, and so shows that they have lost nothing. */
  private void finish() {
    drill.recorder.stopSending();
    drill.awaitDone(jobCut("last"));
    drill.carryOut(Instruction.cut("rebuild", Rule.ofNoLink()));
    History history = Promises.assertKept(drill.recorder);
    say("Every promise was kept, in " + history.exchanges().count() + " exchanges.");
  }

  private long second() {
    return NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
  }

  private void say(String event) {
    System.out.printf("%5d s  %s%n", second(), event);
  }
}
