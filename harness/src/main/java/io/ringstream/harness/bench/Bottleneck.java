package io.ringstream.harness.bench;

import io.ringstream.harness.bench.Flows.Flow;
import io.ringstream.harness.faults.Network;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** Slows the ring's busiest connection to a share of what it carries. */
record Bottleneck(Network network, double share) {
  static final Duration GAUGING = Duration.ofSeconds(5);

  /** Watches for {@link #GAUGING} first. Returns what it did. */
  Map<String, Object> impose(Client cluster) {
    Flows.Mark before = Flows.Mark.read(cluster);
    Await.sleep(GAUGING);
    Flow busiest =
        Flows.between(before, Flows.Mark.read(cluster))
            .busiestOfTheRing()
            .orElseThrow(() -> new IllegalStateException("The nodes send each other nothing."));
    long allowed = Math.max(1, Math.round(share * busiest.bytesPerSecond()));
    network.narrow((from, to) -> from == busiest.from() && to == busiest.to(), allowed);
    var figures = new LinkedHashMap<String, Object>();
    figures.put("flow", busiest);
    figures.put("to_bytes_per_second", allowed);
    return figures;
  }

  void lift() {
    network.heal();
  }
}
