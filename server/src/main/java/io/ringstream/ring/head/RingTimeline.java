package io.ringstream.ring.head;

import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.metrics.Metric;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.QuestionTimeline;
import io.ringstream.service.QuestionTimeline.Phase;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/** Divides the time of rounds and of questions into phases, and counts it in the metrics. */
public record RingTimeline(Counters counters) {
  private static final List<Phase> QUESTION_PHASES =
      List.of(Phase.READ, Phase.EARLIER, Phase.ROUND, Phase.LOOKUP, Phase.STAGES);

  /** When a question passed each point on its way, and the last round before it boarded. */
  static final class Stamps {
    final long arrivedMillis;
    long readMillis;
    RoundTimes round = RoundTimes.NONE;
    long sentMillis;

    Stamps(long arrivedMillis) {
      this.arrivedMillis = arrivedMillis;
    }
  }

  /** A node that has never run a head exports these metrics too. */
  public void declareMetrics(int self) {
    counters.add(Metric.LINKS_ENTERED_TOTAL, 0);
    counters.add(Metric.ROUNDS_REPEATED_TOTAL, 0);
    counters.add(Metric.ERA_WAIT_SECONDS_TOTAL, Duration.ZERO);
    counters.add(Metric.ROUNDS_HELD_UP_TOTAL, 0, self);
    counters.add(Metric.ROUNDS_HELD_UP_SECONDS_TOTAL, Duration.ZERO, self);
    counters.declareHistogram(Metric.ROUND_PHASE_SECONDS, Phase.ROUND);
    counters.declareHistogram(Metric.QUESTION_PHASE_SECONDS, Phase.READ);
  }

  void waited(long millis, RoundPlanner.Wait wait) {
    if (wait == RoundPlanner.Wait.ERA) {
      counters.add(Metric.ERA_WAIT_SECONDS_TOTAL, Duration.ofMillis(millis));
    }
  }

  void roundEnded(RoundTimes round) {
    observe(Metric.ROUND_PHASE_SECONDS, Phase.ROUND, round.millis());
    observe(Metric.ROUND_PHASE_SECONDS, Phase.FEED, round.feedMillis());
    observe(Metric.ROUND_PHASE_SECONDS, Phase.CLAIM, round.steps().claim());
    observe(Metric.ROUND_PHASE_SECONDS, Phase.BIND, round.steps().bind());
    observe(Metric.ROUND_PHASE_SECONDS, Phase.RESOLVE, round.steps().resolve());
    if (round.straggler().node() != RpcException.NOBODY) {
      counters.add(Metric.ROUNDS_HELD_UP_TOTAL, 1, round.straggler().node());
      counters.add(
          Metric.ROUNDS_HELD_UP_SECONDS_TOTAL,
          Duration.ofMillis(round.straggler().lateMillis()),
          round.straggler().node());
    }
  }

  QuestionTimeline answered(Stamps question, long nowMillis) {
    long read = question.readMillis;
    RoundTimes round = question.round.endedMillis() > read ? question.round : RoundTimes.NONE;
    long began = Math.max(read, round.beganMillis());
    long ended = Math.max(read, round.endedMillis());
    LongStream millis =
        LongStream.of(
            read - question.arrivedMillis,
            began - read,
            ended - began,
            question.sentMillis - ended,
            nowMillis - question.sentMillis,
            round.feedMillis(),
            round.steps().claim(),
            round.steps().bind(),
            round.steps().resolve());
    var timeline =
        new QuestionTimeline(
            millis.mapToInt(it -> Math.clamp(it, 0, Integer.MAX_VALUE)).toArray(),
            round.straggler().node());
    QUESTION_PHASES.forEach(
        phase -> observe(Metric.QUESTION_PHASE_SECONDS, phase, timeline.millis(phase)));
    return timeline;
  }

  private void observe(Metric metric, Phase phase, long millis) {
    counters.observe(metric, Duration.ofMillis(millis), phase);
  }
}
