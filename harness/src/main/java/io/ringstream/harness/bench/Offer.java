package io.ringstream.harness.bench;

import io.ringstream.harness.http.Client;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.recorder.Share;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.time.Duration;

/** The links of one trial, and one generator's share in sending them. */
record Offer(LoadOptions load, Traffic traffic, long rate, Share share, Workload workload) {
  /** Long enough to ride out any repair; a cluster further behind has plainly failed. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(20);

  static Offer of(LoadOptions load, Traffic traffic, long rate, Share share) {
    long links = load.historyLinks + rate * (load.warmUpSeconds + load.durationSeconds);
    return new Offer(load, traffic, rate, share, traffic.of(load.seed, links));
  }

  /** All that generators must agree on. */
  String terms() {
    return "%s of seed %d, %d links of history and %d batches in all at %d links/s"
        .formatted(traffic, load.seed, load.historyLinks, workload.batches(), rate);
  }

  Recorder recorder(Client cluster) {
    return new Recorder(cluster, workload, load.habits(share));
  }

  /** Returns once this generator's share of it is saved. */
  void sendHistory(Recorder recorder) {
    double part = (double) load.historyLinks / workload.linksPerBatch() / workload.batches();
    recorder.sendUpTo(
        rate == 0 ? 1 : part, Pace.flood().onConnections(connections()).withoutProbes());
    recorder.awaitSent(1);
  }

  /** Returns at once. Only the coordinator asks after its batches. */
  void startTheRest(Recorder recorder) {
    if (rate > 0) {
      Pace pace = Pace.of(rate).onConnections(connections()).sheddingAfter(MAX_DELAY);
      recorder.sendUpTo(1, share.index() == 0 ? pace : pace.withoutProbes());
    }
  }

  private int connections() {
    return share.partOf(load.connections(traffic));
  }
}
