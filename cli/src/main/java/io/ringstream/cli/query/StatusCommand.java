package io.ringstream.cli.query;

import io.ringstream.api.Status;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ringstream status}. */
@Command(
    name = "status",
    description = {
      "Show the ring at a glance, and what needs doing.",
      "Exits with 1 if the cluster is not healthy."
    })
public final class StatusCommand implements Callable<Integer> {
  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      Status status = cluster.status();
      remote.show(status, terminal -> draw(status, terminal));
      return Exit.yesIf(status.whole());
    }
  }

  private static void draw(Status status, Terminal terminal) {
    if (status.controlLeader() == null) {
      terminal.print(
          "NOT HEALTHY, as node " + status.node() + " sees it: it cannot reach the controller.");
    } else {
      drawCluster(status, terminal);
    }
    // Last, because on a large cluster the top has scrolled away.
    terminal.print("");
    status.warnings().forEach(warning -> terminal.print("! " + warning));
    if (status.warnings().isEmpty()) {
      terminal.print(status.whole() ? "Nothing needs doing." : "The cluster is not healthy yet.");
    }
  }

  private static void drawCluster(Status status, Terminal terminal) {
    drawHeadline(status, terminal);
    terminal.print("");
    terminal.table(nodes(status));
    for (Status.Generation generation : status.generations()) {
      terminal.print("");
      terminal.print(headline(generation));
      terminal.table(stages(generation));
    }
  }

  private static void drawHeadline(Status status, Terminal terminal) {
    terminal.print(
        "%s, as node %d sees it: %d of %s up%s."
            .formatted(
                status.whole() ? "Healthy" : "NOT HEALTHY",
                status.node(),
                status.nodes().stream().filter(Status.Node::up).count(),
                Formatting.count(status.nodes().size(), "node"),
                status.spread() ? ", and everything is spread over the zones" : ""));
    terminal.print(
        "Watermark %s; %s ever saved, %s waiting for the ring%s."
            .formatted(
                Formatting.number(status.watermark()),
                Formatting.count(status.linksSaved(), "link"),
                Formatting.number(status.lagLinks()),
                status.throttled() ? "; senders are being slowed" : ""));
  }

  private static List<List<String>> nodes(Status status) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("NODE", "URL", "STATE", "DISK", "SHARDS", "CONTROL", "ZONE"));
    for (Status.Node node : status.nodes()) {
      String role = Objects.equals(status.controlLeader(), node.id()) ? "leader" : "member";
      rows.add(
          List.of(
              Integer.toString(node.id()),
              node.url(),
              node.up() ? state(node) : "DOWN",
              node.up() ? Formatting.percent(node.diskFill()) : "?",
              shards(status.shards(), node.id()),
              node.control() ? role : "",
              Objects.requireNonNullElse(node.zone(), "")));
    }
    if (status.nodes().stream().allMatch(node -> node.zone() == null)) {
      rows.replaceAll(row -> row.subList(0, row.size() - 1));
    }
    return rows;
  }

  private static String state(Status.Node node) {
    if (node.slow()) {
      return Status.Node.STOPPING.equals(node.slowCause())
          ? "stopping"
          : "SLOW " + node.slowCause();
    }
    return node.caughtUp() ? "up" : "catching up";
  }

  private static String shards(List<Status.Shard> shards, int node) {
    long held = shards.stream().filter(shard -> shard.members().contains(node)).count();
    long led = shards.stream().filter(shard -> Objects.equals(shard.leader(), node)).count();
    return "holds " + held + ", leads " + led;
  }

  private static String headline(Status.Generation generation) {
    Status.Directory directory = generation.directory();
    return "Generation %d (%s): %s, at watermark %s%s. It has %s in memory, and %s on disk in %s (%s MiB with all replicas)."
        .formatted(
            generation.id(),
            generation.serving() ? "answering" : "being built",
            Formatting.word(generation.state()),
            Formatting.number(generation.watermark()),
            generation.head() == null ? "" : ", with its head on node " + generation.head(),
            Formatting.count(directory.entitiesInMemory(), "entity"),
            Formatting.number(directory.entitiesOnDisk()),
            Formatting.count(directory.retiredStages(), "retired stage"),
            Formatting.number(Math.ceilDiv(directory.bytes(), 1 << 20)));
  }

  private static List<List<String>> stages(Status.Generation generation) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("STAGE", "ROLE", "NODE", "FILL"));
    for (Status.Stage stage : generation.stages()) {
      rows.add(
          List.of(
              Integer.toString(stage.index()),
              stage.sealed() ? "sealed" : "builder",
              Integer.toString(stage.host()),
              Formatting.bar((double) stage.blocks() / Math.max(1, stage.capacity()))));
    }
    return rows;
  }
}
