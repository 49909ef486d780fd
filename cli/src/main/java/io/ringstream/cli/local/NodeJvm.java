package io.ringstream.cli.local;

import io.ringstream.node.StoredReplicas;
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

  /** They save CPU, mostly the compiler's. See journal/cost-of-a-busy-core.md. */
  private static final List<String> TUNING =
      List.of(
          // The compiler shares the one core, and spends most of its time on what it inlines.
          "-XX:FreqInlineSize=120",
          "-XX:InlineSmallCode=1000",
          "-XX:MaxInlineLevel=9",
          // Further passes over loops take an eighth of its time, and make no loop here faster.
          "-XX:LoopOptsCount=6",
          "-XX:LoopMaxUnroll=4",
          "-XX:-LoopUnswitching",
          "-XX:-PartialPeelLoop",
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=dontinline,io.netty.channel.*::fire*",
          "-XX:CompileCommand=dontinline,io.netty.channel.*::doReadBytes",
          "-XX:CompileCommand=dontinline,io.netty.*::allocate",
          "-XX:CompileCommand=dontinline,io.netty.*::deallocate",
          // What the training run optimised is otherwise optimised again after only 2,048 calls.
          "-XX:Tier2InvokeNotifyFreqLog=15",
          "-XX:Tier2BackedgeNotifyFreqLog=19",
          // Otherwise the growth of the code stops the node for full collections, which also throw
          // away code that was only resting.
          "-XX:SweeperThreshold=75",
          "-XX:NmethodSweepActivity=1",
          // Otherwise each field of each message gets a class of its own, to be compiled.
          "-Djava.lang.invoke.MethodHandle.CUSTOMIZE_THRESHOLD=-1",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dio.netty.jfr.enabled=false");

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
    command.addAll(config.budget().jvmOptions(StoredReplicas.mostToOpen(config)));
    command.addAll(TUNING);
    command.addAll(
        (pinned ? new CoreBudget(1) : config.cores()).jvmOptions(config.members().size()));
    if (config.members().size() >= CoreBudget.MIN_MEMBERS_FOR_SHORT_WAITS) {
      command.add(config.budget().youngOptionForG1());
    }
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
