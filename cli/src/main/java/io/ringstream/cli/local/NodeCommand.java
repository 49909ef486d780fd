package io.ringstream.cli.local;

import io.ringstream.platform.config.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Tells the script what to become, because a JVM cannot replace itself with another. */
@Command(
    name = "node",
    description = "Run one node in the foreground, as one process.",
    footer = "%nRINGSTREAM_JAVA_OPTS adds options for the node's JVM.")
public final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's settings. \"local start\" writes examples: DIR/node-0/node.conf.")
  private Path config;

  @Override
  public Integer call() throws IOException {
    List<String> command = NodeJvm.command(config.toAbsolutePath(), false);
    String words = System.getProperty("ringstream.exec");
    if (words == null) {
      throw new StartupException(
          "Start a node through the script: bin/ringstream node --config FILE.");
    }
    Files.writeString(Path.of(words), String.join("\0", command) + "\0");
    return 0;
  }
}
