package io.ringstream.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StagePlacerTest {
  @Test
  void aNodeIsChosenOrPassedOverAtWhicheverLookAtTheClockItsSilenceRunsOut() {
    assertThat(LongStream.range(0, 20).mapToObj(this::findsAHost)).contains(true, false);
  }

  /** Each look at the clock takes a millisecond. */
  private boolean findsAHost(long millisLeft) {
    var clock = new AtomicLong();
    var roster = new Roster(clock::getAndIncrement);
    roster.heard(
        0,
        new Vitals(
            1,
            1,
            new Vitals.Disk(0, false),
            4,
            0,
            List.of(),
            List.of(),
            List.of(),
            Status.Delays.NONE));
    clock.addAndGet(Roster.SILENCE_MILLIS - millisLeft);
    Plan plan = Plans.founding(1);
    return StagePlacer.host(plan, roster, plan.serving(), 0).isPresent();
  }
}
