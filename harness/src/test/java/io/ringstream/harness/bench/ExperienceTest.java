package io.ringstream.harness.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.History.Probe;
import io.ringstream.harness.history.History.Sending;
import io.ringstream.harness.http.Reply;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ExperienceTest {
  @Test
  void aStallCountsAgainstEveryBatchThatWasDueInIt() {
    Experience run = tenSeconds(due -> due >= 4_000 && due < 7_000 ? 7_000 : due + 50);

    assertThat(run.sendToAnswerMillis(0.5)).isEqualTo(50);
    assertThat(run.sendToAnswerMillis(0.99)).isEqualTo(2_900);
    assertThat(run.longestWithoutAckMillis()).isEqualTo(3_050);
    assertThat(run.second(5).batchesAcknowledged()).isZero();
    assertThat(run.backlogGrew()).isFalse();
  }

  @Test
  void oneSlowBatchShowsAlthoughOthersWereAcknowledgedMeanwhile() {
    Experience run = tenSeconds(due -> due == 2_000 ? 8_000 : due + 50);

    assertThat(run.longestWithoutAckMillis()).isEqualTo(200);
    assertThat(run.after(nanos(3_000)).longestBatchWaitMillis()).isEqualTo(6_000);
    assertThat(run.after(nanos(3_000)).sendToAnswerMillis(1)).isEqualTo(6_000);
    assertThat(run.after(nanos(8_500)).longestBatchWaitMillis()).isEqualTo(50);
  }

  @Test
  void aClusterThatIsATenthTooSlowHasAGrowingBacklog() {
    assertThat(tenSeconds(due -> due + due / 10).backlogGrew()).isTrue();
  }

  /** A batch is due every 100 ms, and is acknowledged and answered at the moment given. */
  private static Experience tenSeconds(LongUnaryOperator endMillis) {
    List<Probe> probes =
        LongStream.range(0, 100)
            .map(i -> 100 * i)
            .mapToObj(due -> new Probe(nanos(due), nanos(endMillis.applyAsLong(due))))
            .toList();
    List<Sending> sendings = probes.stream().map(ExperienceTest::sending).toList();
    return Experience.of(new History(sendings, List.of(), List.of(), probes), 0, nanos(10_000));
  }

  private static Sending sending(Probe probe) {
    var reply = new Reply(200, Map.of(), "{}");
    var exchange = new Exchange(0, probe.dueNanos(), probe.answeredNanos(), reply);
    return new Sending(0, 0, probe.dueNanos(), false, List.of(exchange));
  }

  private static long nanos(long millis) {
    return MILLISECONDS.toNanos(millis);
  }
}
