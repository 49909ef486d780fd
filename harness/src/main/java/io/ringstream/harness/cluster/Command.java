package io.ringstream.harness.cluster;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;

/** A program that has been run to its end. {@code output} holds both of its streams. */
public record Command(List<String> words, int exitCode, String output) {
  private static final int LIMIT_MINUTES = 5;

  public static Command run(List<String> words) {
    // A file, since a pipe would stay open for as long as the nodes that inherit it.
    Path output = Io.get(() -> Files.createTempFile("ringstream-command", ".txt"));
    try {
      return Io.get(() -> new Command(words, exitCodeOf(words, output), Files.readString(output)));
    } finally {
      Io.run(() -> Files.delete(output));
    }
  }

  public void requireSuccess() {
    if (exitCode != 0) {
      throw new IllegalStateException(
          String.join(" ", words) + " ended with " + exitCode + ": " + output);
    }
  }

  private static int exitCodeOf(List<String> words, Path output) throws IOException {
    Process process =
        new ProcessBuilder(words).redirectErrorStream(true).redirectOutput(output.toFile()).start();
    process.getOutputStream().close();
    try {
      if (process.waitFor(LIMIT_MINUTES, MINUTES)) {
        return process.exitValue();
      }
      throw new IllegalStateException(String.join(" ", words) + " did not end");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("Interrupted");
    } finally {
      process.destroyForcibly();
    }
  }
}
