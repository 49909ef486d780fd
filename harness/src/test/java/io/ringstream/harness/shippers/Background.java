package io.ringstream.harness.shippers;

import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.cluster.Kernel;
import io.ringstream.harness.http.Await;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A program that runs beside a test, and is killed when this is closed or this JVM ends. */
final class Background implements AutoCloseable {
  private final Process process;
  private final Path log;

  Background(List<String> words, Map<String, String> environment, Path folder) throws IOException {
    log = Files.createTempFile(folder, Path.of(words.getFirst()).getFileName() + "-", ".log");
    var builder = new ProcessBuilder(words).redirectErrorStream(true).redirectOutput(log.toFile());
    builder.environment().putAll(environment);
    process = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
  }

  void signal(String name) {
    Kernel.signal(process.pid(), name);
  }

  boolean hasOpen(Path file) {
    File[] open = Path.of("/proc", Long.toString(process.pid()), "fd").toFile().listFiles();
    return open != null && Stream.of(open).anyMatch(it -> isSame(it.toPath(), file));
  }

  private static boolean isSame(Path descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor, file);
    } catch (IOException closed) {
      return false;
    }
  }

  int awaitExit() {
    Await.until("the program of " + log + " to end", process::isAlive, alive -> !alive);
    return process.exitValue();
  }

  String output() {
    return Io.get(() -> Files.readString(log));
  }

  void kill() {
    process.destroyForcibly();
    awaitExit();
  }

  @Override
  public void close() {
    kill();
  }
}
