package io.ringstream.harness;

import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs {@code bin/ringstream} as a user does. */
public final class Script {
  static final Path PATH = ClusterSpec.ofNodes(1).launcher();

  private Script() {}

  public static Command run(Object... arguments) {
    return Command.run(words(arguments));
  }

  /** Runs a line of bash, in which {@code ringstream} is the script. */
  static Command shell(String line) {
    String path = "PATH='" + PATH.getParent() + "':$PATH; ";
    return Command.run(List.of("bash", "-c", path + line));
  }

  /** Leaves it running, with both of its streams going to a file. */
  static Process start(Path output, Object... arguments) throws IOException {
    return startWith(Map.of(), output, arguments);
  }

  /** The same, with further variables in its environment. */
  static Process startWith(Map<String, String> variables, Path output, Object... arguments)
      throws IOException {
    var process = new ProcessBuilder(words(arguments));
    process.environment().putAll(variables);
    return process.redirectErrorStream(true).redirectOutput(output.toFile()).start();
  }

  /** A zombie does not count. */
  static boolean runs(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().command()).isPresent();
  }

  private static List<String> words(Object... arguments) {
    return Stream.concat(Stream.of(PATH), Stream.of(arguments)).map(String::valueOf).toList();
  }
}
