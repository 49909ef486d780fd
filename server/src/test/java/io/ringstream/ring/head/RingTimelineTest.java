package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.home.Straggler;
import io.ringstream.home.WindowOutcome.StepMillis;
import io.ringstream.platform.metrics.Counters;
import org.junit.jupiter.api.Test;

class RingTimelineTest {
  private final RingTimeline timeline = new RingTimeline(new Counters());
  private final RingTimeline.Stamps question = new RingTimeline.Stamps(100);

  @Test
  void thePhasesOfAQuestionAddUpToItsTimeAtTheHead() {
    question.readMillis = 104;
    question.round = new RoundTimes(130, 190, new StepMillis(25, 20, 5), new Straggler(7, 12));
    question.sentMillis = 198;

    assertThat(timeline.answered(question, 201).serverTiming(110))
        .isEqualTo(
            "total;dur=110, read;dur=4, earlier;dur=26, round;dur=60;desc=\"node 7\", lookup;dur=8,"
                + " stages;dur=3, feed;dur=10, claim;dur=25, bind;dur=20, resolve;dur=5");
  }

  @Test
  void aRoundThatEndedBeforeTheReadIsNotTheQuestionsOwn() {
    question.readMillis = 104;
    question.round = new RoundTimes(40, 103, new StepMillis(25, 20, 5), new Straggler(7, 12));
    question.sentMillis = 106;

    assertThat(timeline.answered(question, 107).serverTiming(9))
        .startsWith("total;dur=9, read;dur=4, earlier;dur=0, round;dur=0, lookup;dur=2,")
        .endsWith("feed;dur=0, claim;dur=0, bind;dur=0, resolve;dur=0");
  }
}
