package io.ringstream.cli.demo;

import io.ringstream.cli.local.LocalCluster;
import io.ringstream.cli.local.Manifest;
import io.ringstream.cli.remote.Location;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.CtrlC;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import io.ringstream.platform.config.ConfigKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ringstream demo}. */
@Command(
    name = "demo",
    description = {
      "Start a small cluster, stream made-up traffic, and show what it can do.",
      "Until Ctrl-C, which clears it all away, the other commands find this cluster by themselves."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final Duration READING_TIME = Duration.ofSeconds(2);

  /** A reader may stop nodes to see what happens, and the traffic then waits for them. */
  private static final Duration LONGEST_OUTAGE = Duration.ofDays(365);

  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A new folder for the cluster. Default: ~/.ringstream/demo.")
  private Path dir = Remote.demoDir();

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of six ports. Default: 7400.")
  private int basePort = 7400;

  @Option(names = "--exit", description = "Make no pauses, and end once all has been shown.")
  private boolean exit;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var terminal = new Terminal(spec.commandLine());
    try (var _ = CtrlC.calls(Thread.currentThread()::interrupt);
        var _ = DemoFolder.claim(dir)) {
      terminal.print("Starting " + NODES + " nodes, each a process of its own...");
      var plan =
          new LocalCluster.Plan(
              NODES, basePort, null, null, Map.of(ConfigKey.FOREST_MEMORY, "32m"), false);
      Manifest manifest = LocalCluster.in(dir).start(plan);
      String console = Location.of(manifest).console();
      terminal.print("The cluster is at " + manifest.urls().getFirst());
      terminal.print("Its console is at " + console);
      Ringstream.Builder client = manifest.client(manifest.urls());
      // It is never closed. That would wait for unsaved links, and delay Ctrl-C while nodes are
      // down.
      Ringstream cluster = (exit ? client : client.timeout(LONGEST_OUTAGE)).connect();
      var commands = new TypedCommands(this::run, terminal::print, !exit);
      new Tour(cluster, terminal, commands, exit ? Duration.ZERO : READING_TIME)
          .give(exit ? _ -> {} : stream -> stayUp(stream, console, terminal));
    }
    return Exit.OK;
  }

  private int run(List<String> words) {
    var arguments = Stream.concat(words.stream(), Stream.of("--dir", dir.toString()));
    return spec.root().commandLine().execute(arguments.toArray(String[]::new));
  }

  private void stayUp(Future<?> stream, String console, Terminal terminal)
      throws InterruptedException {
    String where = dir.equals(Remote.demoDir()) ? "" : " --dir " + dir;
    terminal.print("");
    terminal.print(
        "Traffic is still flowing. Open the console, and follow the alerts under Watches:");
    terminal.print("  " + console);
    terminal.print("That address signs in once. For another, run: bin/ringstream console" + where);
    terminal.print("Or in another terminal, try:");
    terminal.print("  bin/ringstream status" + where);
    terminal.print("  bin/ringstream alerts --follow" + where);
    terminal.print("  bin/ringstream cut list" + where);
    terminal.print("  bin/ringstream local restart --node 1 --dir " + dir);
    terminal.print("Ctrl-C stops the cluster and deletes its data.");
    try {
      stream.get();
    } catch (ExecutionException stopped) {
      throw new Failure("The demo's traffic has stopped: " + stopped.getCause());
    }
  }
}
