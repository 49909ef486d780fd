package io.ringstream.harness.bench;

import io.ringstream.api.Trust;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.cluster.Kernel;
import io.ringstream.harness.faults.Saboteur;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Endpoint;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster to measure. */
final class ClusterOptions {
  @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
  int nodes = 3;

  @Option(names = "--memory", description = "Of each node. Default: ${DEFAULT-VALUE}.")
  String memory = "2g";

  @Option(names = "--forest-memory", description = "Lowers each node's share for the forest.")
  @Nullable String forestMemory;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of every node.")
  List<String> settings = new ArrayList<>();

  @Option(
      names = "--pin",
      paramLabel = "CORE",
      description = "Gives each node one core, from this one up, and the generator all others.")
  @Nullable Integer pin;

  @Option(
      names = "--narrow",
      paramLabel = "SHARE",
      description =
          "For the measured time, slows the ring's busiest connection to this share, such as 0.3,"
              + " of what it carried at the end of the warm-up. All traffic between the nodes, of"
              + " which there may be 8, then passes through the generator. Needs a C compiler.")
  @Nullable Double narrow;

  @Option(names = "--launcher", description = "The bin/ringstream of another checkout.")
  @Nullable Path launcher;

  @Option(names = "--dir", description = "Where the cluster's folder goes.")
  Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keeps that folder even if all went well.")
  boolean keep;

  @Option(names = "--urls", split = ",", description = "Uses this empty, running cluster instead.")
  List<URI> urls = new ArrayList<>();

  @Option(names = "--token", description = "Goes with --urls.")
  @Nullable String token;

  @Option(names = "--tls", description = "Starts the nodes with TLS.")
  boolean tls;

  @Option(names = "--ca", description = "Goes with https --urls.")
  @Nullable Path ca;

  Client runningCluster() {
    Path authority = ca;
    SSLContext trust = authority == null ? null : Io.get(() -> Trust.in(authority));
    return new Client(urls.stream().map(url -> new Endpoint(url, token, trust)).toList());
  }

  ClusterSpec spec() {
    ClusterSpec spec = ClusterSpec.ofNodes(nodes).withMemory(memory);
    spec = launcher == null ? spec : spec.launchedBy(launcher.toAbsolutePath());
    spec = forestMemory == null ? spec : spec.withForestMemory(forestMemory);
    spec = tls ? spec.withTls() : spec;
    spec = pin == null ? spec : spec.pinnedFrom(pin);
    for (String setting : settings) {
      spec = spec.withSetting(setting);
    }
    return narrow == null ? spec : Saboteur.within(spec);
  }

  Optional<String> lackOfCores() {
    return pin != null && otherCores(pin).isEmpty()
        ? Optional.of("--pin leaves no core for the generator: use fewer nodes.")
        : Optional.empty();
  }

  void moveOffTheNodesCores() {
    if (pin != null) {
      String self = Long.toString(ProcessHandle.current().pid());
      Command.run(List.of("taskset", "-a", "-c", "-p", otherCores(pin), self)).requireSuccess();
    }
  }

  private String otherCores(int first) {
    return Kernel.allowedCores()
        .filter(core -> core < first || core >= first + nodes)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(","));
  }
}
