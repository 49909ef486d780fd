package io.ringstream.gateway.admission;

import static io.ringstream.gateway.admission.DeferralPolicy.MAX_BODY_BYTES;
import static io.ringstream.gateway.admission.DeferralPolicy.MIN_IDLE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeferralPolicyTest {
  private final DeferralPolicy policy = new DeferralPolicy();

  @Test
  void batchesWaitOnlyWhileTheyAreMany() {
    assertThat(deferredOf(40, 0)).isZero();
    assertThat(deferredOf(100, 1)).isPositive();
    assertThat(deferredOf(100, 2)).isEqualTo(100);
    assertThat(deferredOf(40, 4)).isZero();
  }

  @Test
  void neitherALargeBatchWaitsNorASenderThatRepliesHoldBack() {
    deferredOf(100, 0);

    assertThat(policy.mayDefer(true, MAX_BODY_BYTES, MIN_IDLE_MILLIS, 1_000)).isTrue();
    assertThat(policy.mayDefer(true, MAX_BODY_BYTES + 1, MIN_IDLE_MILLIS, 1_000)).isFalse();
    assertThat(policy.mayDefer(true, MAX_BODY_BYTES, MIN_IDLE_MILLIS - 1, 1_000)).isFalse();
  }

  @Test
  void theEventLoopDoesNotPauseSoonAfterAnotherKindOfRequest() {
    var pauses = new ArrayList<Runnable>();
    deferredOf(100, 0);
    policy.pauseIfAllMayWait(pauses::add, 1_000);
    policy.pauseIfAllMayWait(pauses::add, 1_001);
    assertThat(pauses).hasSize(1);

    assertThat(policy.mayDefer(false, 0, MIN_IDLE_MILLIS, 1_100)).isFalse();
    policy.pauseIfAllMayWait(pauses::add, 1_200);
    assertThat(pauses).hasSize(1);
  }

  private long deferredOf(int batches, int second) {
    return LongStream.range(0, batches)
        .filter(millis -> policy.mayDefer(true, 100, 900, 1_000L * second + millis))
        .count();
  }
}
