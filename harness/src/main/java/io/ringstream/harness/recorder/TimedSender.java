package io.ringstream.harness.recorder;

import io.ringstream.api.Revision;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Sends requests to the nodes, and notes the times. */
record TimedSender(
    List<Endpoint> nodes, Duration timeout, NodeHealthTracker nodeHealth, boolean keepsHeaders) {
  private static final long FIRST_PAUSE_MILLIS = 10;
  private static final long LONGEST_PAUSE_MILLIS = 400;

  TimedSender(List<Endpoint> nodes, Duration timeout, NodeHealthTracker nodeHealth) {
    this(nodes, timeout, nodeHealth, /* keepsHeaders= */ false);
  }

  Exchange once(Request request) {
    return once(nodeHealth.anyNode(), request);
  }

  Exchange once(int node, Request request) {
    return timed(node, () -> nodes.get(node).send(request));
  }

  List<Exchange> untilFinal(Request request) {
    return untilFinal(() -> once(request));
  }

  /** The change, with the revision that its subject has now. */
  Request atItsRevision(Request change) {
    return change.at(untilFinal(change.forRevision()).getLast().reply().as(Revision.class));
  }

  /** Every try. The last is final, unless timeout ran out or the thread was interrupted. */
  List<Exchange> untilFinal(Supplier<Exchange> attempt) {
    var tries = new ArrayList<>(List.of(attempt.get()));
    long pauseMillis = FIRST_PAUSE_MILLIS;
    while (tries.getLast().reply().invitesRetry()
        && tries.getLast().receivedNanos() - tries.getFirst().sentNanos() < timeout.toNanos()
        && !Thread.currentThread().isInterrupted()) {
      Await.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextLong(pauseMillis) + 1));
      pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
      tries.add(attempt.get());
    }
    return List.copyOf(tries);
  }

  Exchange timed(int node, Supplier<Reply> send) {
    long sentNanos = System.nanoTime();
    Reply reply = send.get();
    long receivedNanos = System.nanoTime();
    nodeHealth.note(node, reply);
    // A recorder keeps millions of successes, and nothing is promised about their headers.
    Reply kept =
        reply.isSuccess() && !keepsHeaders
            ? new Reply(reply.status(), Map.of(), reply.body())
            : reply;
    return new Exchange(node, sentNanos, receivedNanos, kept);
  }
}
