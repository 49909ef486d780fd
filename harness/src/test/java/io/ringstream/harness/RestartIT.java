package io.ringstream.harness;

import static io.ringstream.harness.Promises.assertKept;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.History;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.workload.Traffic;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class RestartIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void stoppingOrKillingEveryNodeUnderLoadLosesNothing() {
    LocalCluster cluster = clusters.start(Ring.withTinyStages(3));

    try (var recorder = new Recorder(cluster.client(), Traffic.SCAN.of(31, 120_000))) {
      recorder.hireAnalysts(4);
      recorder.sendUpTo(0.75, Pace.of(20_000));
      recorder.awaitSent(0.3);
      cluster.stopAll();
      cluster.startAll();
      recorder.awaitSent(0.75);
      recorder.audit(Freshness.FRESH);
      Await.until(
          "a retired stage", cluster.client()::status, status -> Ring.retiredStages(status) > 0);

      recorder.sendUpTo(1, Pace.of(20_000));
      recorder.awaitSent(0.8);
      cluster.killAll();
      cluster.startAll();

      History history = assertKept(recorder);
      assertThat(history.sendings())
          .as("batches that met a dead node")
          .anyMatch(sending -> sending.exchanges().getFirst().reply().status() == Reply.SILENCE);
      cluster.client().awaitHealthy();
    }
  }
}
