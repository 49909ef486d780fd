package io.ringstream.ring.head;

import io.ringstream.home.Straggler;
import io.ringstream.home.WindowOutcome.StepMillis;

/**
 * Where the time of a round went.
 *
 * @param steps those of its last window
 * @param straggler the node that held it up longest
 */
record RoundTimes(long beganMillis, long endedMillis, StepMillis steps, Straggler straggler) {
  static final RoundTimes NONE =
      new RoundTimes(Long.MIN_VALUE, Long.MIN_VALUE, new StepMillis(0, 0, 0), Straggler.NONE);

  long millis() {
    return endedMillis - beganMillis;
  }

  /** What the steps leave for handing out the windows, reading them, and bringing them back. */
  long feedMillis() {
    return Math.max(0, millis() - steps.claim() - steps.bind() - steps.resolve());
  }
}
