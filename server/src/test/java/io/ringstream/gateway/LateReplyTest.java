package io.ringstream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.ringstream.KnownBug;
import io.ringstream.gateway.admission.GatewayFixture;
import io.ringstream.gateway.admission.GatewayLimits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LateReplyTest extends GatewayFixture {
  private static final long REPLY_MILLIS = 200;

  @Test
  @ExpectedToFail(
      value = "the timer of a reply's deadline needs the thread that is being held up",
      withExceptions = KnownBug.class)
  void aReplyKeepsItsDeadlineWhileTheGatewaysThreadDoesNotRun() throws Exception {
    start(new GatewayLimits(1 << 20, 40, 10, 2, NEVER_MILLIS, REPLY_MILLIS));
    cluster.gate =
        new CompletableFuture<>() {
          @Override
          public <U> CompletableFuture<U> thenApply(Function<? super Void, ? extends U> answer) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10 * REPLY_MILLIS));
            return super.thenApply(answer);
          }
        };
    long askedNanos = System.nanoTime();

    connect().head("GET /v1/summary").read();

    KnownBug.showsIn(
        () ->
            assertThat(Duration.ofNanos(System.nanoTime() - askedNanos))
                .isLessThan(Duration.ofMillis(5 * REPLY_MILLIS)));
  }
}
