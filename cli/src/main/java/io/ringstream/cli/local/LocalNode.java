package io.ringstream.cli.local;

import io.ringstream.cli.access.OwnerOnly;
import io.ringstream.platform.config.ConfigFile;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.StartupException;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node's folder, and the process that runs from it. */
record LocalNode(Path dir, int id) {
  private static final Duration LAUNCH_LIMIT = Duration.ofSeconds(10);
  private static final int START_FAILURE_STATUS = 2;
  private static final int LOG_TAIL_BYTES = 4096;

  Path folder() {
    return dir.resolve("node-" + id);
  }

  /**
   * For its owner alone: without TLS, the cluster's name in the settings is all that a peer shows.
   */
  void makeFolder() throws IOException {
    OwnerOnly.folder(folder());
  }

  Path configFile() {
    return folder().resolve("node.conf");
  }

  Path log() {
    return folder().resolve("node.log");
  }

  /**
   * The process with that id, if it is this node. It is known by its arguments, which tell it both
   * from a stranger that was given the id later, and from a zombie, which has none.
   */
  Optional<ProcessHandle> process(long pid) {
    return ProcessHandle.of(pid).filter(process -> isRunBy(process.info()));
  }

  boolean isRunBy(ProcessHandle.Info process) {
    return process.commandLine().orElse("").endsWith(NodeJvm.MAIN_CLASS + " " + configFile());
  }

  /** A process that was just killed may hold its ports for a moment longer. */
  void requireFreePorts(Deadline deadline) throws InterruptedException {
    NodeConfig config = ConfigFile.read(configFile());
    for (int port : List.of(config.self().httpPort(), config.self().peerPort())) {
      if (!deadline.await(() -> isFree(config.listen(), port))) {
        throw new StartupException(
            "Port %d is taken: stop what uses it, or start a new cluster with another --base-port."
                .formatted(port));
      }
    }
  }

  /** Every program in the command becomes the next, so the process is the JVM itself. */
  Process launch(@Nullable Integer firstCore) throws IOException {
    var command = new ArrayList<String>();
    command.add(isInstalled("setsid") ? "setsid" : "nohup");
    if (firstCore != null) {
      command.addAll(List.of("taskset", "--cpu-list", Integer.toString(firstCore + id)));
    }
    command.addAll(NodeJvm.command(configFile(), firstCore != null));
    return new ProcessBuilder(command)
        .directory(folder().toFile())
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log().toFile()))
        .start();
  }

  /** Between two programs a process has no arguments, and another command would think it dead. */
  void awaitJvm(Process launched) throws InterruptedException {
    Deadline.after(LAUNCH_LIMIT).await(() -> !launched.isAlive() || isJvm(launched));
    requireAlive(launched);
  }

  void requireAlive(Process launched) {
    if (launched.isAlive()) {
      return;
    }
    int status = launched.exitValue();
    throw new StartupException(
        status == START_FAILURE_STATUS
            ? lastLogLine()
            : "Node %d ended with status %d (%s): see %s."
                .formatted(id, status, lastLogLine(), log()));
  }

  private boolean isJvm(Process launched) {
    return launched.info().command().orElse("").endsWith("/java")
        && process(launched.pid()).isPresent();
  }

  private String lastLogLine() {
    try (var log = Files.newInputStream(log())) {
      log.skipNBytes(Math.max(0, Files.size(log()) - LOG_TAIL_BYTES));
      String tail = new String(log.readAllBytes(), StandardCharsets.UTF_8).strip();
      return tail.substring(tail.lastIndexOf('\n') + 1);
    } catch (IOException unreadable) {
      return "Cannot read " + log() + ": make it readable.";
    }
  }

  private static boolean isFree(String address, int port) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address, port));
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static boolean isInstalled(String program) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }
}
