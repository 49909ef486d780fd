package io.ringstream.harness;

import static io.ringstream.harness.Promises.assertDone;
import static io.ringstream.harness.Promises.assertKept;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.api.Json;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Kernel;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.faults.Saboteur;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.History.Asking;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.oracle.Oracle;
import io.ringstream.harness.oracle.Verdict;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nobody can ask for the summary at a watermark that has passed. So the restored cluster's summary
 * goes into the old cluster's history, as an answer at the backup's watermark, for the oracle to
 * judge.
 */
@Tag("long")
class BackupUnderLoadIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final int OVERTAKEN = 3;

  private final Workload workload = Traffic.SCAN.of(72, 3_000_000);

  @TempDir Path dir;

  private record Taken(Path folder, long watermark, long begunNanos, long endedNanos) {}

  @Test
  void backupTakenAmidLinksAndCutsRestoresTheSummaryAtItsWatermark() throws Exception {
    LocalCluster old = clusters.start(Saboteur.holdingBuilds(ClusterSpec.ofNodes(3)));
    var backups = new ArrayList<Taken>();
    History history;
    try (var recorder = new Recorder(old.client(), workload)) {
      recorder.sendUpTo(0.5, Pace.of(300_000).withoutProbes());
      recorder.sendUpTo(1, Pace.of(5_000).withoutProbes());
      racingACut(old, recorder).ifPresent(backups::add);
      backups.add(duringACut(old, recorder));
      Taken after = backUp(old, "after", _ -> {}).orElseThrow();
      assertThat(old.client().status().watermark()).isGreaterThan(after.watermark());
      backups.add(after);
      recorder.stopSending();
      history = assertKept(recorder);
    }
    old.stopAll();

    var askings = new ArrayList<>(history.askings());
    backups.forEach(backup -> askings.add(summaryRestoredFrom(backup)));
    Verdict verdict =
        Oracle.judge(
            workload,
            new History(history.sendings(), askings, history.orderings(), history.probes()));

    assertThat(verdict.examples()).isEmpty();
    assertThat(verdict.answersChecked())
        .isEqualTo(Oracle.judge(workload, history).answersChecked() + backups.size());
  }

  /** Either may win, and a backup that the cut overtakes gives up. */
  private Optional<Taken> racingACut(LocalCluster cluster, Recorder recorder) throws Exception {
    Instruction cut = Instruction.cut("day-1", Rule.before(Workload.day(1)));
    Optional<Taken> taken =
        backUp(cluster, cut.id(), backup -> jobAheadOf(backup, cut, cluster, recorder));
    assertThat(assertDone(recorder, cut).dropped()).isPositive();
    return taken;
  }

  /** The cut's build waits for the backup. Returns once that cut is done. */
  private Taken duringACut(LocalCluster cluster, Recorder recorder) throws Exception {
    Instruction cut = Instruction.cut("day-2", Rule.before(Workload.day(2)));
    Path hold = Files.createFile(Saboteur.buildHold(cluster));
    orderAndPass(cut, cluster, recorder);
    Taken taken = backUp(cluster, cut.id(), _ -> {}).orElseThrow();
    Files.delete(hold);

    Job done = assertDone(recorder, cut);
    assertThat(done.dropped()).isPositive();
    assertThat(taken.watermark()).isStrictlyBetween(done.scope(), requireNonNull(done.watermark()));
    return taken;
  }

  private static void orderAndPass(Instruction cut, LocalCluster cluster, Recorder recorder) {
    long scope = recorder.job(cut).scope();
    Await.until("a later watermark", cluster.client()::status, now -> now.watermark() > scope);
  }

  /**
   * Left to run, the backup would pick its watermark before the cut's scope more often than not.
   */
  private static void jobAheadOf(
      Process backup, Instruction cut, LocalCluster cluster, Recorder recorder) {
    Kernel.signal(backup.pid(), "STOP");
    orderAndPass(cut, cluster, recorder);
    Kernel.signal(backup.pid(), "CONT");
  }

  /** The command makes its folder just before it picks a watermark. */
  private Optional<Taken> backUp(LocalCluster cluster, String name, Consumer<Process> onceBegun)
      throws IOException, InterruptedException {
    Path folder = dir.resolve(name);
    Path output = dir.resolve(name + ".json");
    long begunNanos = System.nanoTime();
    Process backup =
        Script.start(output, "backup", "--json", "--to", folder, "--dir", cluster.dir());
    try {
      Await.until("a folder", () -> Files.exists(folder) || !backup.isAlive(), begun -> begun);
      onceBegun.accept(backup);
      assertThat(backup.waitFor(Await.LIMIT)).isTrue();
    } finally {
      backup.destroyForcibly();
    }
    if (backup.exitValue() == OVERTAKEN) {
      assertThat(output).content().contains("overtaken");
      assertThat(folder).doesNotExist();
      return Optional.empty();
    }
    assertThat(backup.exitValue()).as(Files.readString(output)).isZero();
    long watermark = Json.MAPPER.readTree(output.toFile()).at("/point/watermark").asLong();
    return Optional.of(new Taken(folder, watermark, begunNanos, System.nanoTime()));
  }

  private static Asking summaryRestoredFrom(Taken backup) {
    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(1));
    Script.run("restore", "--from", backup.folder(), "--dir", fresh.dir()).requireSuccess();
    ObjectNode summary = Json.MAPPER.valueToTree(fresh.client().summary());
    fresh.stopAll();
    var reply = new Reply(200, Map.of(), summary.put("watermark", backup.watermark()).toString());
    return new Asking(
        Question.summary(Freshness.FRESH),
        List.of(new Exchange(0, backup.begunNanos(), backup.endedNanos(), reply)));
  }
}
