package io.ringstream.cli.local;

import io.ringstream.platform.config.ConfigFile;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command line of a node's process. */
final class NodeJvm {
  static final String MAIN_CLASS = "io.ringstream.node.Main";

  private NodeJvm() {}

  static List<String> command(Path configFile) {
    // With an arena for each thread, the C library holds memory that the budget cannot count.
    var command = new ArrayList<>(List.of("env", "MALLOC_ARENA_MAX=2"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ConfigFile.read(configFile).budget().jvmOptions());
    String extra = System.getenv().getOrDefault("RINGSTREAM_JAVA_OPTS", "").strip();
    if (!extra.isEmpty()) {
      command.addAll(List.of(extra.split("\\s+")));
    }
    command.addAll(List.of("-cp", serverJar(), MAIN_CLASS, configFile.toString()));
    return command;
  }

  /** Its manifest names what it needs, so a node never sees the libraries of the commands. */
  private static String serverJar() {
    var location = ConfigFile.class.getProtectionDomain().getCodeSource().getLocation();
    return Path.of(URI.create(location.toString())).toString();
  }
}
