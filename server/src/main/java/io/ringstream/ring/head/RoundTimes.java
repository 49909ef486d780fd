package io.ringstream.ring.head;

import io.ringstream.home.WindowOutcome.StepMillis;
import io.ringstream.platform.rpc.RpcException;

/**
 * Where the time of a round went.
 *
 * @param steps those of its last window
 * @param lastNode the node that answered last, or {@code NOBODY}
 * @param lateMillis how long after all others
 */
record RoundTimes(
    long beganMillis, long endedMillis, StepMillis steps, int lastNode, long lateMillis) {
  static final RoundTimes NONE =
      new RoundTimes(
          Long.MIN_VALUE, Long.MIN_VALUE, new StepMillis(0, 0, 0), RpcException.NOBODY, 0);

  long millis() {
    return endedMillis - beganMillis;
  }

  /** What the steps leave for handing out the windows, reading them, and bringing them back. */
  long feedMillis() {
    return Math.max(0, millis() - steps.claim() - steps.bind() - steps.resolve());
  }
}
