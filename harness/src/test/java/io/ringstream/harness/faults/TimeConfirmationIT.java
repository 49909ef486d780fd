package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Policy;
import io.ringstream.client.Ringstream;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster of one returns five days later by its own clock, while the admin's clock is right. */
@Tag("long")
class TimeConfirmationIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final String OLD = "time < now - duration('72h')";
  private static final int HOURS_AHEAD = 120;
  private static final Request PLAIN_CUT = Request.put("/v1/cuts/plain", Map.of("drop", OLD));

  @Test
  void nothingIsDeletedByAgeUntilAnAdminConfirmsTheTime() {
    LocalCluster cluster = clusters.start(ClockIT.withSettableClocks(ClusterSpec.ofNodes(1)));
    Client client = cluster.client();
    Path folder = cluster.data(0).getParent();
    client.save("{\"src\":\"host:a\",\"dst\":\"host:b\"}\n");
    try (var admin =
        Ringstream.at(List.of(cluster.endpoint(0).url())).token(cluster.token()).connect()) {
      admin.setPolicy("old", new Policy.Schedule(OLD, 1));
      Await.until("the policy's first cut", client::cuts, cuts -> !cuts.isEmpty());

      cluster.kill(0);
      ClockIT.setClock(folder, HOURS_AHEAD);
      cluster.restart(0);
      client.awaitHealthy();
      Await.sleep(Duration.ofSeconds(5));

      assertThat(client.summary().links()).isEqualTo(1);
      assertThat(client.status().warnings())
          .anyMatch(
              warning ->
                  warning.contains("policy old") && warning.contains("ringstream clock confirm"));
      assertThat(client.send(Request.get("/metrics")).body())
          .contains("ringstream_policies_waiting 1");
      assertThatThrownBy(() -> admin.cut("by-hand", OLD))
          .hasMessageContaining("depends on the time");
      assertThat(client.send(PLAIN_CUT).status()).isEqualTo(409);
      assertThat(confirm(cluster).exitCode()).isEqualTo(2);
    }

    ClockIT.setClock(folder, 0);
    Await.until(
        "the jump back",
        () -> client.status().warnings().toString(),
        warnings -> warnings.contains("has jumped"));
    int cutsBefore = client.cuts().size();
    confirm(cluster).requireSuccess();

    Await.until("the policy's next cut", client::cuts, cuts -> cuts.size() > cutsBefore + 1);
    assertThat(client.status().waitingPolicies()).isEmpty();
    assertThat(client.send(PLAIN_CUT).status()).isEqualTo(202);
    assertThat(client.summary().links()).isEqualTo(1);
  }

  private static Command confirm(LocalCluster cluster) {
    String launcher = ClusterSpec.ofNodes(1).launcher().toString();
    return Command.run(List.of(launcher, "clock", "confirm", "--dir", cluster.dir().toString()));
  }
}
