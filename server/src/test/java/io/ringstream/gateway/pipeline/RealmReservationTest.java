package io.ringstream.gateway.pipeline;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.FakeRealms;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RealmReservationTest {
  /** The first call is the reservation, and all later ones are releases. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRefusedBatchReleasesItsNamesAgainIfACallGotNoReply(int lostCall) throws Exception {
    var calls = new CountDownLatch(3);
    var realms =
        new FakeRealms(
            table -> {
              calls.countDown();
              return 3 - calls.getCount() == lostCall
                  ? failedFuture(Refusal.unavailable("No reply."))
                  : completedFuture(table);
            });

    new RealmReservation(realms, "tap", () -> 1000)
        .around(List.of("corp.example"), _ -> failedFuture(new Refusal(Code.DISK_FULL, "Full.")));

    assertThat(calls.await(30, SECONDS)).isTrue();
  }
}
