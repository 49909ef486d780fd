package io.ringstream.cli.query;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Answer;
import io.ringstream.api.Refusal;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What all questions share: which graph they are about, how fresh it must be, and saying so. */
abstract class Question implements Callable<Integer> {
  @Mixin Remote remote;

  @Option(names = "--allow-stale", description = "Take an older graph in place of a refusal.")
  private boolean allowStale;

  @Option(
      names = "--min-watermark",
      paramLabel = "W",
      description = "Take no answer below this watermark, such as one that send printed.")
  private long minWatermark;

  @Option(names = "--view", paramLabel = "ID", description = "Ask about this view's links alone.")
  private @Nullable String view;

  private @Nullable Ringstream graph;

  /** Returns the exit code. */
  abstract int ask(Ringstream cluster);

  @Override
  public Integer call() throws IOException {
    try (Ringstream cluster = remote.connect()) {
      cluster.require(minWatermark);
      graph = view == null ? cluster : cluster.inView(view);
      return ask(allowStale ? graph.allowingStale() : graph);
    }
  }

  @Nullable String view() {
    return view;
  }

  void show(Answer answer, Consumer<Terminal> readably) {
    showPart(answer, readably.andThen(terminal -> terminal.note(standing(answer))));
  }

  /** For a caller that states the answer's {@link #standing} itself. */
  void showPart(Answer answer, Consumer<Terminal> readably) {
    remote.show(view == null ? answer : requireNonNull(graph).withView(answer), readably);
  }

  /** Says that a name is no entity, and what it may have meant. */
  String unknown(Ringstream cluster, Answer answer, String name) {
    String link = answer.mutes().isEmpty() ? "link" : "unmuted link";
    String fact = "No " + (view == null ? link : "link in the view " + view) + " names " + name;
    return fact + "." + didYouMean(cluster, name).map(" "::concat).orElse("");
  }

  static Optional<String> didYouMean(Ringstream cluster, String name) {
    try {
      return Optional.of(cluster.suggestions(name))
          .filter(meant -> !meant.isEmpty())
          .map(meant -> "Did you mean " + String.join(" or ", meant) + "?");
    } catch (Refusal unavailable) {
      return Optional.empty(); // The answer stands without a suggestion.
    }
  }

  /** "Not connected" would read as an all-clear, so it is said only of two known entities. */
  void printApart(Ringstream cluster, Answer answer, List<String> unknown, Terminal out) {
    if (unknown.isEmpty()) {
      out.print(view == null ? "Not connected." : "Not connected in the view " + view + ".");
    }
    unknown.forEach(name -> out.print(unknown(cluster, answer, name)));
  }

  String standing(Answer answer) {
    String opening =
        view == null
            ? "At"
            : "In the view %s (now = %s), at"
                .formatted(view, Formatting.time(requireNonNull(graph).withView(answer).viewNow()));
    return opening
        + " watermark "
        + Formatting.number(answer.watermark())
        + (answer.stale() ? ", which is STALE: newer links are left out" : "")
        + (answer.mutes().isEmpty() ? "" : "; muted: " + String.join(", ", answer.mutes()))
        + ".";
  }
}
