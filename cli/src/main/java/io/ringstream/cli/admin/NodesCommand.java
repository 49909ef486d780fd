package io.ringstream.cli.admin;

import io.ringstream.api.Roll;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Nodes;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ringstream nodes}. Each subcommand may be interrupted, and run again. */
@Command(name = "nodes", description = "List, add, drain, remove and replace the cluster's nodes.")
public final class NodesCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(250);
  private static final int REPLICAS = 3;

  @Mixin private Remote remote;

  private interface Change {
    Roll on(Nodes nodes) throws InterruptedException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    return run(Nodes::roll);
  }

  @Command(
      description = {
        "Add a node that is running, with itself and some members in its settings.",
        "For a member, this accepts the address in its settings, and ends its draining."
      })
  int add(@Parameters(paramLabel = "ID") int id) throws IOException, InterruptedException {
    return run(nodes -> nodes.add(id));
  }

  @Command(description = "Move all that a node holds elsewhere, and wait until that is done.")
  int drain(@Parameters(paramLabel = "ID") int id) throws IOException, InterruptedException {
    return run(nodes -> empty(nodes, id));
  }

  @Command(description = "Remove a node that holds nothing. Its id can never be used again.")
  int remove(@Parameters(paramLabel = "ID") int id) throws IOException, InterruptedException {
    return run(nodes -> nodes.remove(id));
  }

  @Command(description = "Add NEW, then drain and remove OLD, which may be dead.")
  int replace(@Parameters(paramLabel = "OLD") int old, @Parameters(paramLabel = "NEW") int fresh)
      throws IOException, InterruptedException {
    if (old == fresh) {
      throw new Failure("A node cannot replace itself: give the new one an id of its own.");
    }
    return run(
        nodes -> {
          requireEnoughLeft(nodes.roll(), old, fresh);
          if (nodes.add(fresh).node(old).isPresent()) {
            empty(nodes, old);
          }
          return nodes.remove(old);
        });
  }

  /** Adding cannot be undone, and a cluster of two stops if either node does. */
  static void requireEnoughLeft(Roll roll, int old, int fresh) {
    List<Integer> working =
        roll.nodes().stream()
            .filter(node -> node.state() == Roll.State.WORKING)
            .map(Roll.Node::id)
            .toList();
    long left = 1 + working.stream().filter(id -> id != old && id != fresh).count();
    if (working.contains(old) && left < REPLICAS) {
      throw new Failure(
          "Without node %d there would be too few nodes for three replicas, so nothing was changed: add nodes first, or restore a backup into a new cluster."
              .formatted(old));
    }
  }

  private int run(Change change) throws IOException, InterruptedException {
    try (Ringstream cluster = remote.locate(TIMEOUT).connect()) {
      Roll roll = change.on(cluster.nodes());
      remote.show(roll, terminal -> draw(roll, terminal));
      return Exit.OK;
    }
  }

  /** It takes as long as the copying does, so only the operator can end the wait. */
  private Roll empty(Nodes nodes, int id) throws InterruptedException {
    Terminal terminal = remote.terminal();
    for (Roll roll = nodes.drain(id); ; roll = nodes.roll()) {
      Roll.Node node = roll.node(id).orElse(null);
      if (node == null || node.holds() == 0) {
        terminal.endProgress();
        return roll;
      }
      if (node.state() != Roll.State.DRAINING) {
        throw new Failure("Someone has put node " + id + " back to work, so it is not draining.");
      }
      terminal.progress(
          "Node %d still holds %s.".formatted(id, Formatting.count(node.holds(), "replica")));
      Thread.sleep(POLL);
    }
  }

  private static void draw(Roll roll, Terminal terminal) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("NODE", "ADDRESS", "STATE", "HOLDS"));
    for (Roll.Node node : roll.nodes()) {
      rows.add(
          List.of(
              Integer.toString(node.id()),
              node.address(),
              Formatting.word(node.state()) + (node.up() ? "" : ", DOWN"),
              Formatting.count(node.holds(), "replica")));
    }
    terminal.table(rows);
  }
}
