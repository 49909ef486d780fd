package io.ringstream.cli.local;

import io.ringstream.platform.config.ConfigFile;
import io.ringstream.platform.config.CoreBudget;
import io.ringstream.platform.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command line of a node's process. */
final class NodeJvm {
  static final String MAIN_CLASS = "io.ringstream.node.Main";

  private NodeJvm() {}

  /** A node that is {@code pinned} gets one core, however many this process has. */
  static List<String> command(Path configFile, boolean pinned) throws IOException {
    var options = new ArrayList<>(AotCache.of(serverJar()).jvmOptions());
    String extra = System.getenv().getOrDefault("RINGSTREAM_JAVA_OPTS", "").strip();
    if (!extra.isEmpty()) {
      options.addAll(List.of(extra.split("\\s+")));
    }
    return command(List.of(configFile), pinned, options);
  }

  /** {@code options} override those that follow from the first node's settings. */
  static List<String> command(List<Path> configFiles, boolean pinned, List<String> options) {
    // With an arena for each thread, the C library holds memory that the budget cannot count.
    var command = new ArrayList<>(List.of("env", "MALLOC_ARENA_MAX=2"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    NodeConfig config = ConfigFile.read(configFiles.getFirst());
    command.addAll(config.budget().jvmOptions());
    command.addAll((pinned ? new CoreBudget(1) : config.cores()).jvmOptions());
    if (System.getProperty("os.name").equals("Linux")) {
      command.add("-XX:+UseTransparentHugePages"); // No other system's JVM knows the option.
    }
    command.addAll(options);
    command.addAll(List.of("-cp", serverJar().toString(), MAIN_CLASS));
    configFiles.forEach(file -> command.add(file.toString()));
    return command;
  }

  /** Its manifest names what it needs, so a node never sees the libraries of the commands. */
  static Path serverJar() {
    var location = ConfigFile.class.getProtectionDomain().getCodeSource().getLocation();
    return Path.of(URI.create(location.toString()));
  }
}
