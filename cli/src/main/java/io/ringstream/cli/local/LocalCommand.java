package io.ringstream.cli.local;

import io.ringstream.platform.config.ConfigKey;
import io.ringstream.platform.config.StartupException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ringstream local}. */
@Command(
    name = "local",
    description = "Start, grow, restart or stop a cluster on this machine.",
    subcommands = LocalCommand.Start.class)
public final class LocalCommand {
  static final class Folder {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's folder: cluster.json, and each node's settings, log and data.")
    Path dir;
  }

  @Command(
      name = "start",
      description = {
        "Start a cluster, wait until it is healthy, and leave it running.",
        "A used DIR keeps its data, nodes and ports, and the settings that are not given again."
            + " Nodes that still run are left alone."
      })
  static final class Start implements Callable<Integer> {
    private static final int MAX_NODES = 64;

    @Mixin private Folder folder;

    @Option(names = "--nodes", paramLabel = "N", description = "1 to 64. Default: 3.")
    private int nodes = 3;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "The first of two ports a node; the HTTP ports come first. Default: 7400.")
    private int basePort = 7400;

    @Option(
        names = "--memory",
        paramLabel = "SIZE",
        description = "All that a node may hold resident. Default and least: 1g.")
    private @Nullable String memory;

    @Option(
        names = "--forest-memory",
        paramLabel = "SIZE",
        description = "Lowers the forest's share of --memory, down to 4m.")
    private @Nullable String forestMemory;

    @Option(names = "--pin", paramLabel = "C", description = "Run node i on core C + i alone.")
    private @Nullable Integer pin;

    @Option(
        names = "--zones",
        paramLabel = "Z",
        description = "Put node i in zone i mod Z. It takes 3 to outlast the loss of one.")
    private @Nullable Integer zones;

    @Option(
        names = "--tls",
        description = "Use TLS for all traffic. Clients must trust DIR/ca.pem.")
    private boolean tls;

    @Option(
        names = "--set",
        paramLabel = "KEY=VALUE",
        description = "Any setting of node.conf, for all nodes. May be repeated.")
    private Map<String, String> others = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (nodes < 1 || nodes > MAX_NODES) {
        throw new StartupException("A local cluster has 1 to 64 nodes: change --nodes.");
      }
      if (zones != null && (zones < 1 || zones > MAX_NODES)) {
        throw new StartupException("A local cluster has 1 to 64 zones: change --zones.");
      }
      var plan = new LocalCluster.Plan(nodes, basePort, pin, zones, settings(), tls);
      for (Manifest.Node node : LocalCluster.in(folder.dir).start(plan).nodes()) {
        System.out.printf("node %d  %s  pid %d%n", node.id(), node.url(), node.pid());
      }
      System.out.println("The cluster is healthy. Try: ringstream status --dir " + folder.dir);
      return 0;
    }

    private Map<ConfigKey, String> settings() {
      var settings = new EnumMap<ConfigKey, String>(ConfigKey.class);
      if (memory != null) {
        // The forest's share is of the memory, so a new total also ends an old limit on the share.
        settings.put(ConfigKey.MEMORY, memory);
        settings.put(ConfigKey.FOREST_MEMORY, "");
      }
      if (forestMemory != null) {
        settings.put(ConfigKey.FOREST_MEMORY, forestMemory);
      }
      others.forEach((key, value) -> settings.put(ConfigKey.named(key), value));
      return settings;
    }
  }

  @Command(description = "Start one node again on the same URL, ending it first if it still runs.")
  void restart(
      @Mixin Folder folder,
      @Option(names = "--node", required = true, paramLabel = "ID", description = "From 0.") int id)
      throws IOException, InterruptedException {
    System.out.printf("node %d  pid %d%n", id, LocalCluster.existing(folder.dir).restart(id));
  }

  @Command(description = "Start one more node, on the next two ports, and add it to the cluster.")
  void add(@Mixin Folder folder) throws IOException, InterruptedException {
    Manifest.Node node = LocalCluster.existing(folder.dir).add();
    System.out.printf("node %d  %s  pid %d%n", node.id(), node.url(), node.pid());
  }

  @Command(description = "End every node, paused ones too. The data stays.")
  void stop(@Mixin Folder folder) throws IOException, InterruptedException {
    int ended = LocalCluster.existing(folder.dir).stop();
    System.out.printf("Stopped %d %s.%n", ended, ended == 1 ? "node" : "nodes");
  }
}
