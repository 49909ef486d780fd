package io.ringstream.harness.recorder;

import io.ringstream.harness.history.Question.Kind;
import java.time.Duration;
import java.util.List;

/**
 * How a recorder's clients behave.
 *
 * @param kinds the questions that they ask
 * @param timeout how long they try a request again
 * @param wary whether they set aside a node that is silent or asks for that, as a sensor in service
 *     would. A test of faults wants the opposite: it is the node in trouble that may give a wrong
 *     answer.
 * @param compressing whether they send batches in zstd, for a slow network
 * @param share which of the batches they send
 */
public record ClientBehavior(
    List<Kind> kinds, Duration timeout, boolean wary, boolean compressing, Share share) {

  static final ClientBehavior OF_TESTS =
      new ClientBehavior(Kind.ABOUT_GROUPS, Recorder.TIMEOUT, false, false, Share.ALL);
}
