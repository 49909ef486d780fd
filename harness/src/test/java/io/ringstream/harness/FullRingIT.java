package io.ringstream.harness;

import static io.ringstream.harness.Promises.assertDone;
import static io.ringstream.harness.Promises.assertKept;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Order;
import io.ringstream.api.Status;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FullRingIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final Freshness STALE = new Freshness(true, 0);
  private static final Pace PACE = Pace.of(100_000).withoutProbes();

  /** One story, since each part needs the ring as the last left it. The oracle judges it all. */
  @Test
  void warnsThenRefusesButKeepsSavingUntilACutRescuesIt() {
    Client client = clusters.start(Ring.withTinyStages(3)).client();

    try (var recorder = new Recorder(client, Traffic.SCAN.of(51, 5 * Ring.TINY_STAGE))) {
      recorder.hireAnalysts(4);
      warnsWellBeforeItIsFull(client, recorder);
      savesLinksAndAnswersOnlyStale(client, recorder);
      failsACutThatLeavesTooMuch(client, recorder);
      isRescuedByACutThatLeavesLittle(client, recorder);
      assertKept(recorder);
    }
  }

  /** They queue up, so that the last is still waiting when the links arrive that it cannot hold. */
  @Test
  void cutsThatFittedWhenOrderedTakeEffectThoughTheRingFillsWhileANodeIsAway() {
    LocalCluster cluster = clusters.start(Ring.withTinyStages(3));
    List<Instruction> cuts =
        IntStream.range(0, 40)
            .mapToObj(sensor -> Instruction.cut("sensor-" + sensor, Rule.seenBy(sensor)))
            .toList();

    try (var recorder = new Recorder(cluster.client(), Traffic.SCAN.of(52, 5 * Ring.TINY_STAGE))) {
      recorder.hireAnalysts(4);
      recorder.sendUpTo(0.15, PACE);
      recorder.awaitSent(0.15);
      cuts.forEach(recorder::order);
      cluster.kill(2);
      recorder.sendUpTo(0.9, PACE);
      cluster.restart(2);

      cuts.forEach(cut -> assertDone(recorder, cut));
      assertThat(Ring.serving(cluster.client().status()).state())
          .as("the ring when the last had ended")
          .isEqualTo(Status.RingState.FULL);
      assertThat(recorder.askAt(0, Question.summary(STALE)).status()).isEqualTo(503);
      isRescuedByACutThatLeavesLittle(cluster.client(), recorder);
      assertKept(recorder);
    }
  }

  private static void warnsWellBeforeItIsFull(Client client, Recorder recorder) {
    assertThat(warnsOfTheRing(client.status())).as("a warning on an empty ring").isFalse();
    for (double share = 0.01; share < 1 && !warnsOfTheRing(client.status()); share += 0.01) {
      recorder.sendUpTo(share, PACE);
      recorder.awaitSent(share);
      assertThat(summaryOrRingFull(client).status())
          .as("an answer before any warning")
          .isEqualTo(200);
    }
    assertThat(Ring.serving(client.status()).fill()).isBetween(0.5, 0.9);
  }

  private static void savesLinksAndAnswersOnlyStale(Client client, Recorder recorder) {
    recorder.sendUpTo(0.9, PACE);
    recorder.awaitSent(0.9);

    Reply refusal = summaryOrRingFull(client);
    assertThat(refusal.status()).isEqualTo(503);
    assertThat(refusal.json().path("detail").asText()).containsIgnoringCase("cut");
    Status status =
        Await.until(
            "the status to say so",
            client::status,
            seen -> Ring.serving(seen).state() == Status.RingState.FULL);
    assertThat(status.warnings()).anyMatch(warning -> warning.contains("full"));

    Answer.Summary stale = recorder.ask(Question.summary(STALE)).as(Answer.Summary.class);
    assertThat(stale.stale()).isTrue();
    assertThat(stale.entities()).isGreaterThan(Ring.TINY_STAGE);
    recorder.audit(STALE);
  }

  private static void failsACutThatLeavesTooMuch(Client client, Recorder recorder) {
    Instruction timid = Instruction.cut("timid", Rule.before(Workload.day(2)));

    recorder.order(timid);
    Order failed = recorder.awaitEnd(timid);

    assertThat(failed.state()).isEqualTo(Order.State.FAILED);
    assertThat(failed.reason()).as("says by how much").containsPattern("[0-9]");
    assertThat(summaryOrRingFull(client).code()).isEqualTo("ring_full");
    recorder.audit(STALE);
  }

  /** Its count of dropped links proves too that the failed cut deleted none. */
  private static void isRescuedByACutThatLeavesLittle(Client client, Recorder recorder) {
    Instruction bold = Instruction.cut("bold", Rule.before(Workload.day(28)));

    recorder.order(bold);
    recorder.sendUpTo(1, PACE);
    assertDone(recorder, bold);

    assertThat(summaryOrRingFull(client).status()).isEqualTo(200);
  }

  private static Reply summaryOrRingFull(Client client) {
    return Await.until(
        "an answer or a full ring",
        () -> client.sendOnce(Request.get("/v1/summary")),
        reply -> !reply.invitesRetry() || reply.code().equals("ring_full"));
  }

  private static boolean warnsOfTheRing(Status status) {
    return status.warnings().stream()
        .anyMatch(text -> text.matches("(?is).*\\b(ring|forest)\\b.*"));
  }
}
