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
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClientStatsTest {
  @Test
  void aStallCountsAgainstEveryBatchThatWasDueInIt() {
    ClientStats run = tenSeconds(due -> due >= 4_000 && due < 7_000 ? 7_000 : due + 50);

    assertThat(run.sendToAnswerMillis(0.5)).isEqualTo(50);
    assertThat(run.sendToAnswerMillis(0.99)).isEqualTo(2_900);
    assertThat(run.longestWithoutAckMillis()).isEqualTo(3_050);
    assertThat(run.second(5).batchesAcknowledged()).isZero();
    assertThat(run.backlogGrew()).isFalse();
  }

  @Test
  void oneSlowBatchShowsAlthoughOthersWereAcknowledgedMeanwhile() {
    ClientStats run = tenSeconds(due -> due == 2_000 ? 8_000 : due + 50);

    assertThat(run.longestWithoutAckMillis()).isEqualTo(200);
    assertThat(run.after(nanos(3_000)).longestBatchWaitMillis()).isEqualTo(6_000);
    assertThat(run.after(nanos(3_000)).sendToAnswerMillis(1)).isEqualTo(6_000);
    assertThat(run.after(nanos(8_500)).longestBatchWaitMillis()).isEqualTo(50);
  }

  @Test
  void aProducersWaitOutlastsTheAcknowledgementOfABatchFromBeforeTheLoss() {
    assertThat(
            waitAfterALossAt(
                1_000, sent(0, 990, 1_010), sent(0, 1_005, 5_000), sent(0, 1_100, 9_000)))
        .isEqualTo(4_000);
  }

  @Test
  void aProducerWithNothingUnderWayIsNotWaiting() {
    assertThat(waitAfterALossAt(1_000, sent(0, 990, 3_000), sent(0, 8_000, 8_050)))
        .isEqualTo(2_050);
  }

  @Test
  void aProducerThatSendsNoMoreWaitsForAllThatItHadUnderWayWhateverOthersHear() {
    assertThat(
            waitAfterALossAt(
                1_000, sent(0, 980, 1_010), sent(0, 990, 7_000), sent(1, 1_100, 1_150)))
        .isEqualTo(6_000);
  }

  @Test
  void aClusterThatIsATenthTooSlowHasAGrowingBacklog() {
    assertThat(tenSeconds(due -> due + due / 10).backlogGrew()).isTrue();
  }

  private static long waitAfterALossAt(long millis, Sending... sendings) {
    var history = new History(List.of(sendings), List.of(), List.of(), List.of());
    return ClientStats.of(history, 0, nanos(10_000))
        .after(nanos(millis))
        .longestProducerWaitMillis(IntUnaryOperator.identity());
  }

  /** A batch is due every 100 ms, and is acknowledged and answered at the moment given. */
  private static ClientStats tenSeconds(LongUnaryOperator endMillis) {

    List<Sending> sendings =
        LongStream.range(0, 100)
            .map(i -> 100 * i)
            .mapToObj(due -> sent(0, due, endMillis.applyAsLong(due)))
            .toList();
    List<Probe> probes =
        sendings.stream()
            .map(it -> new Probe(it.dueNanos(), it.exchanges().getLast().receivedNanos()))
            .toList();
    return ClientStats.of(new History(sendings, List.of(), List.of(), probes), 0, nanos(10_000));
  }

  /** The batch has its producer's number. */
  private static Sending sent(int producer, long dueMillis, long ackMillis) {
    var reply = new Reply(200, Map.of(), "{}");
    var exchange = new Exchange(0, nanos(dueMillis), nanos(ackMillis), reply);
    return new Sending(producer, 0, nanos(dueMillis), false, List.of(exchange));
  }

  private static long nanos(long millis) {
    return MILLISECONDS.toNanos(millis);
  }
}
