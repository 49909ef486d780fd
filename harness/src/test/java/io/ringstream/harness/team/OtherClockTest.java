package io.ringstream.harness.team;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History.Sending;
import io.ringstream.harness.http.Reply;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OtherClockTest {
  private static final long MILLI = 1_000_000;

  @ParameterizedTest
  @ValueSource(doubles = {0.9991, 1, 1.0009})
  void aMovedExchangeSpansTheTrueOneAndLittleMore(double pace) {
    LongUnaryOperator truth = own -> (long) (own * pace) - 7_000_000 * MILLI;
    var random = new SplittableRandom(1);
    var clock = new OtherClock();
    for (long asked = 0; asked < 60_000 * MILLI; asked += 50 * MILLI) {
      long read = asked + random.nextLong(5 * MILLI);
      clock.note(asked, truth.applyAsLong(read), read + random.nextLong(5 * MILLI));
    }

    for (long sent = 1_000 * MILLI; sent < 60_000 * MILLI; sent += 7 * MILLI) {
      long received = sent + random.nextLong(200 * MILLI);
      var own = new Exchange(0, sent, received, new Reply(200, Map.of(), ""));
      Exchange moved =
          clock.move(new Sending(0, 0, sent, false, List.of(own))).exchanges().getFirst();

      assertThat(truth.applyAsLong(sent) - moved.sentNanos()).isBetween(0L, 5 * MILLI);
      assertThat(moved.receivedNanos() - truth.applyAsLong(received)).isBetween(0L, 5 * MILLI);
    }
  }
}
