package io.ringstream.harness.shippers;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Needs openssl, and the system's python3 with its packages of pandas and NetworkX. */
@Tag("long")
class PythonClientIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void passesItsOwnTestsAgainstARealCluster() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    String urls =
        cluster.client().nodes().stream()
            .map(node -> node.url().toString())
            .collect(Collectors.joining(","));
    Path client = Path.of(System.getProperty("ringstream.home"), "clients", "python");

    Command tests =
        Command.run(
            List.of(
                "env",
                "RINGSTREAM_URL=" + urls,
                "RINGSTREAM_TOKEN=" + cluster.token(),
                "/usr/bin/python3",
                "-B",
                "-m",
                "unittest",
                "discover",
                client.toString()));

    tests.requireSuccess();
    assertThat(tests.output()).containsPattern("Ran [1-9]\\d* tests");
  }
}
