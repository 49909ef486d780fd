package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.api.Refusal;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What all questions share: how fresh the answer must be, and saying how fresh it was. */
abstract class Question implements Callable<Integer> {
  @Mixin Remote remote;

  @Option(names = "--allow-stale", description = "Take an older graph in place of a refusal.")
  private boolean allowStale;

  @Option(
      names = "--min-watermark",
      paramLabel = "W",
      description = "Take no answer below this watermark, such as one that send printed.")
  private long minWatermark;

  /** Returns the exit code. */
  abstract int ask(Ringstream cluster);

  @Override
  public Integer call() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      cluster.require(minWatermark);
      return ask(allowStale ? cluster.allowingStale() : cluster);
    }
  }

  void show(Answer answer, Consumer<Terminal> readably) {
    remote.show(answer, readably.andThen(terminal -> terminal.note(standing(answer))));
  }

  /** Says that a name is no entity, and what it may have meant. */
  static String unknown(Ringstream cluster, Answer answer, String name) {
    String fact = (answer.mutes().isEmpty() ? "No link names " : "No unmuted link names ") + name;
    try {
      List<String> meant = cluster.suggestions(name);
      return fact + (meant.isEmpty() ? "." : ". Did you mean " + String.join(" or ", meant) + "?");
    } catch (Refusal unavailable) {
      return fact + "."; // The answer stands without a suggestion.
    }
  }

  /** "Not connected" would read as an all-clear, so it is said only of two known entities. */
  static void printApart(Ringstream cluster, Answer answer, List<String> unknown, Terminal out) {
    if (unknown.isEmpty()) {
      out.print("Not connected.");
    }
    unknown.forEach(name -> out.print(unknown(cluster, answer, name)));
  }

  static String standing(Answer answer) {
    return "At watermark "
        + Formatting.number(answer.watermark())
        + (answer.stale() ? ", which is STALE: newer links are left out" : "")
        + (answer.mutes().isEmpty() ? "" : "; muted: " + String.join(", ", answer.mutes()))
        + ".";
  }
}
