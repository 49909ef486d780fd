package io.ringstream.cli.demo;

import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Shows and runs the tour's commands.
 *
 * @param hasReader whether somebody watches, who may stop nodes to see what happens. Without a
 *     reader, every failure ends the demo.
 */
record TypedCommands(
    ToIntFunction<List<String>> commands, Consumer<String> print, boolean hasReader) {

  /** Later steps depend on a change, so it is repeated until the cluster is available. */
  void change(String... words) {
    while (!isAnswered(words)) {
      print.accept("The tour needs this step, so it tries again.");
    }
  }

  void ask(String... words) {
    if (!isAnswered(words)) {
      print.accept("The tour goes on without that answer. You can ask again later.");
    }
  }

  private boolean isAnswered(String... words) {
    var typed = Stream.of(words).map(word -> word.contains(" ") ? "'" + word + "'" : word);
    print.accept("$ ringstream " + String.join(" ", typed.toList()));
    int exitCode = commands.applyAsInt(List.of(words));
    if (exitCode == Exit.INTERRUPTED || Thread.currentThread().isInterrupted()) {
      throw new CancellationException();
    }
    if (exitCode == Exit.UNAVAILABLE && hasReader) {
      return false;
    }
    if (exitCode > Exit.NO) {
      throw new Failure("The demo cannot go on, because that command failed.");
    }
    return true;
  }
}
