package io.ringstream.harness.bench;

import static java.util.Objects.requireNonNullElse;

import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.cluster.PortBlock;
import io.ringstream.harness.faults.Network;
import io.ringstream.harness.faults.Saboteur;
import io.ringstream.harness.flood.Flood;
import io.ringstream.harness.recorder.Share;
import io.ringstream.harness.team.Coordinator;
import io.ringstream.harness.workload.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command behind {@code bin/bench}. */
@Command(
    name = "bin/bench",
    subcommands = {Investigation.class, IndexBench.class, Flood.class},
    sortOptions = false,
    usageHelpWidth = 100,
    description = {
      "Offers links at a fixed rate while analysts ask, and checks every answer.",
      "Prints any violations and then one line of JSON. Exits with 1 if a promise was broken.",
      "Costs are sums over all nodes. Loopback bytes are those of the whole machine."
    })
public final class Bench implements Callable<Integer> {
  @Mixin final ClusterOptions cluster = new ClusterOptions();
  @Mixin final LoadOptions load = new LoadOptions();
  @Mixin final TeamOptions team = new TeamOptions();

  @Option(names = "--timeline", paramLabel = "FILE", description = "CSV, one row a second.")
  @Nullable Path timeline;

  @Option(
      names = "--search",
      description =
          "Finds the fresh rate: the highest at which the slowest 1%% of send-to-answer times stay"
              + " within 2 s and no backlog grows. Each step has a new cluster.")
  boolean search;

  @Option(names = "--steps", description = "At most, for each workload. Default: ${DEFAULT-VALUE}.")
  int steps = 6;

  @Option(names = "--help", usageHelp = true, description = "Shows this.")
  boolean help;

  private boolean anyViolation;

  public static void main(String[] arguments) {
    var command =
        new CommandLine(new Bench())
            .registerConverter(Share.class, Share::parse)
            .setCaseInsensitiveEnumValuesAllowed(true);
    System.exit(command.execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Optional<String> clash = clashOfOptions();
    if (clash.isPresent()) {
      System.err.println(clash.get());
      return 2;
    }
    cluster.moveOffTheNodesCores();
    Traffic traffic = requireNonNullElse(load.workload, Traffic.OFFICE);
    if (search) {
      Figures.print(searchAll());
    } else if (team.share.index() > 0) {
      Offer offer = Offer.of(load, traffic, load.rate, team.share);
      Trial.assist(offer, team.asWorker(offer.terms()), cluster.runningCluster());
    } else {
      trial(traffic, load.rate);
    }
    return anyViolation ? 1 : 0;
  }

  private Optional<String> clashOfOptions() {
    boolean own = cluster.urls.isEmpty();
    if (!own
        && (search || load.kill != null || !load.outages.isEmpty() || cluster.narrow != null)) {
      return Optional.of(
          "--search, --kill, --outages and --narrow need their own cluster: leave out --urls.");
    }
    if (own && team.share.count() > 1) {
      return Optional.of("--share needs a cluster that all generators know: give --urls.");
    }
    if (cluster.narrow != null && cluster.nodes > Network.MAX_NODES) {
      return Optional.of("--narrow has relays for " + Network.MAX_NODES + " nodes: use no more.");
    }
    return cluster.lackOfCores();
  }

  /** The figures of the best trial of the worst workload. */
  private Map<String, Object> searchAll() throws IOException {
    List<Traffic> workloads =
        load.workload == null ? List.of(Traffic.OFFICE, Traffic.SCAN) : List.of(load.workload);
    var rates = new LinkedHashMap<Traffic, Long>();
    long lowest = Long.MAX_VALUE;
    Map<String, Object> lowestFigures = Map.of();
    for (Traffic traffic : workloads) {
      var rate = new FreshRateSearch(load.rate);
      Map<String, Object> figures = search(traffic, rate);
      rates.put(traffic, rate.best());
      if (rate.best() < lowest) {
        lowest = rate.best();
        lowestFigures = figures;
      }
    }
    var all = new LinkedHashMap<String, Object>();
    all.put("fresh_rate", lowest);
    all.put("fresh_rates", rates);
    all.putAll(lowestFigures);
    return all;
  }

  private Map<String, Object> search(Traffic traffic, FreshRateSearch rate) throws IOException {
    Map<String, Object> best = Map.of();
    for (int step = 0; step < steps && !rate.isSettled(); step++) {
      Result result = trial(traffic, rate.next());
      if (result.held()) {
        best = result.figures();
        rate.noteHeld();
      } else {
        rate.noteFailed(result.achievedRate());
      }
    }
    return best;
  }

  private Result trial(Traffic traffic, long rate) throws IOException {
    Offer offer = Offer.of(load, traffic, rate, team.share);
    Result result = cluster.urls.isEmpty() ? trialOnNewCluster(offer) : trialAtUrls(offer);
    if (timeline != null) {
      Files.writeString(timeline, result.timeline());
    }
    anyViolation |= !result.violations().isEmpty();
    result.violations().forEach(System.out::println);
    Figures.print(result.figures());
    return result;
  }

  private Result trialAtUrls(Offer offer) {
    var trialCluster = new TrialCluster(cluster.runningCluster(), null, null);
    return new Trial(offer, team.asCoordinator(offer.terms()), trialCluster).run();
  }

  private Result trialOnNewCluster(Offer offer) {
    PortBlock ports = PortBlock.claim();
    Double share = cluster.narrow;
    if (share == null) {
      return trialOnNewCluster(offer, ports, null);
    }
    try (var network = new Network(ports.first(), cluster.nodes)) {
      return trialOnNewCluster(offer, ports, new Bottleneck(network, share));
    }
  }

  private Result trialOnNewCluster(Offer offer, PortBlock ports, @Nullable Bottleneck bottleneck) {
    boolean sickens = load.outages.stream().anyMatch(outage -> outage.way().sickens());
    ClusterSpec spec = sickens ? Saboteur.withSickSyncs(cluster.spec()) : cluster.spec();
    LocalCluster local = LocalCluster.start(spec, cluster.dir, ports);
    boolean keep = true;
    try (local) {
      var trialCluster = new TrialCluster(local.client(), local, bottleneck);
      Result result = new Trial(offer, Coordinator.alone(), trialCluster).run();
      keep = cluster.keep || !result.violations().isEmpty();
      return result;
    } finally {
      if (keep) {
        System.err.println("The cluster's logs are in " + local.dir());
      } else {
        Folders.delete(local.dir());
      }
    }
  }
}
