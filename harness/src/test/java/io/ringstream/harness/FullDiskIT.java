package io.ringstream.harness;

import static io.ringstream.harness.Promises.assertDone;
import static io.ringstream.harness.Promises.assertKept;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.api.Status;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A scan outgrows the memory many times over, and stops only when the disks are full. */
class FullDiskIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final long DISK_BYTES = 128 << 20;
  private static final ClusterSpec SPEC = Ring.withTinyStages(3).withSetting("disk-limit=128m");

  /** More than the disks hold. Each test sends only a little more than fits. */
  private static final Workload SCAN = Traffic.SCAN.of(51, 2_000_000);

  private static final Pace PACE = Pace.of(100_000).withoutProbes();
  private static final double STEP = 0.005;

  private LocalCluster cluster;
  private Client client;
  private double sent;
  private long mostBytesOnANode;

  /** One story, since each part needs the disks as the last left them. The oracle judges it all. */
  @Test
  void warnsThenRefusesLinksButKeepsAnsweringUntilACutMakesRoom() {
    try (Recorder recorder = start()) {
      warnsWellBeforeTheDisksAreFull(recorder);
      refusesLinksAndAnswersFresh(recorder);
      finishesCutsThatFreeLittle(recorder, 1);
      takesLinksAgainAfterACutThatFreesMuch(recorder);
    }
  }

  @Test
  @Tag("long")
  void cutsHaveRoomThoughTheDisksFillWhileANodeIsAway() {
    try (Recorder recorder = start()) {
      sendUntil(recorder, status -> Ring.retiredStages(status) > 2);
      cluster.kill(2);
      refusesLinksAndAnswersFresh(recorder);
      finishesCutsThatFreeLittle(recorder, 3);
      cluster.restart(2);
      takesLinksAgainAfterACutThatFreesMuch(recorder);
    }
  }

  private Recorder start() {
    cluster = clusters.start(SPEC);
    client = cluster.client();
    var recorder = new Recorder(client, SCAN);
    recorder.hireAnalysts(4);
    recorder.sendUpTo(0, PACE);
    return recorder;
  }

  private void warnsWellBeforeTheDisksAreFull(Recorder recorder) {
    assertThat(client.status().warnings())
        .as("on empty disks")
        .noneMatch(it -> it.contains("full"));
    Status warned = sendUntil(recorder, status -> says(status, "full"));
    assertThat(warned.warnings()).anyMatch(it -> it.contains("% full: order a cut"));
    assertThat(isFull(warned)).as("full at the first warning").isFalse();
    assertThat(Ring.serving(warned).directory().entitiesOnDisk())
        .isGreaterThan(10L * Ring.TINY_STAGE);
  }

  private void refusesLinksAndAnswersFresh(Recorder recorder) {
    do {
      sendUntil(recorder, FullDiskIT::isFull);
      assertThat(sent).as("the share of the scan that the disks have taken").isLessThan(0.9);
      // Retired stages give back their journals, so only a further supply keeps the disks full.
      sent += 5 * STEP;
      recorder.extendTo(sent);
      // A merge can fill the disks for a moment. Only if that passes may all of the supply fit.
      long supplied = (long) (sent * SCAN.batches() - 1) * SCAN.linksPerBatch();
      var hadRoom = new AtomicBoolean();
      await(
          "a refusal, or room",
          status -> {
            if (!isFull(status)) {
              hadRoom.set(true);
            }
            return hasRefusedLinks() || (hadRoom.get() && status.linksSaved() >= supplied);
          });
    } while (!hasRefusedLinks());

    var summary = recorder.ask(Question.summary(Freshness.FRESH)).as(Answer.Summary.class);
    assertThat(summary.stale()).isFalse();
    recorder.audit(Freshness.FRESH);
  }

  /** Each needs room for a second forest that is nearly as large as the first. */
  private void finishesCutsThatFreeLittle(Recorder recorder, int count) {
    List<Instruction> cuts =
        IntStream.range(0, count)
            .mapToObj(sensor -> Instruction.cut("sensor-" + sensor, Rule.seenBy(sensor)))
            .toList();
    cuts.forEach(recorder::job);
    await("the cuts to end", _ -> Client.hasEnded(recorder.lastSeen(cuts.getLast())));
    cuts.forEach(cut -> assertThat(assertDone(recorder, cut).dropped()).isPositive());
    assertThat(mostBytesOnANode).as("the most bytes on a node").isLessThan(DISK_BYTES);
  }

  private void takesLinksAgainAfterACutThatFreesMuch(Recorder recorder) {
    Instruction bold = Instruction.cut("bold", Rule.before(Workload.day(28)));
    recorder.job(bold);
    assertDone(recorder, bold);
    client.awaitCut(bold.id(), Job::purged);
    recorder.sendUpTo(sent + 5 * STEP, PACE);
    await("no warning of the disks", status -> status.whole() && !says(status, "full"));

    History history = assertKept(recorder);
    assertThat(history.exchanges())
        .anyMatch(it -> it.reply().status() == 429 && it.reply().code().equals("disk_full"));
  }

  /** Sends a step at a time, and lets the forest take each in before the next. */
  private Status sendUntil(Recorder recorder, Predicate<Status> wanted) {
    Status status = client.status();
    while (!wanted.test(status)) {
      sent += STEP;
      assertThat(sent).as("the share of the scan that the disks have taken").isLessThan(0.9);
      recorder.extendTo(sent);
      long links = (long) (sent * SCAN.batches() - 1) * SCAN.linksPerBatch();
      status =
          await(
              "the forest to take in " + links + " links",
              seen -> wanted.test(seen) || (seen.linksSaved() >= links && seen.lagLinks() == 0));
    }
    return status;
  }

  private Status await(String what, Predicate<Status> wanted) {
    return Await.until(
        what,
        () -> {
          IntStream.range(0, SPEC.nodes()).forEach(this::weigh);
          return client.status();
        },
        wanted);
  }

  private void weigh(int node) {
    long bytes =
        Folders.files(cluster.data(node)).values().stream()
            .mapToLong(BasicFileAttributes::size)
            .sum();
    mostBytesOnANode = Math.max(mostBytesOnANode, bytes);
  }

  private boolean hasRefusedLinks() {
    return cluster
        .endpoint(0)
        .send(Request.get("/metrics"))
        .body()
        .matches("(?s).*refusals_total\\{code=\"disk_full\"} [1-9].*");
  }

  private static boolean isFull(Status status) {
    return says(status, "is full, so");
  }

  private static boolean says(Status status, String words) {
    return status.warnings().stream().anyMatch(warning -> warning.contains(words));
  }
}
