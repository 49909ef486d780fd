package io.ringstream.cli.access;

import io.ringstream.api.SenderFact;
import io.ringstream.cli.terminal.Terminal;
import java.io.Console;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a token states what its logs do not say. */
final class FactOptions {
  private static final Map<SenderFact, String> QUESTIONS =
      Map.of(
          SenderFact.TIME_ZONE,
          "Time zone of logs with local times, such as CEF (Enter if it sends none): ",
          SenderFact.COLUMNS,
          "Columns of flow or Zeek rows without a header, or default (Enter if it sends none): ");

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description =
          "The zone of times that name none, as in CEF and NXLog: UTC, Europe/Oslo or -05:00.")
  private @Nullable String timeZone;

  @Option(
      names = "--columns",
      paramLabel = "COLUMNS",
      description =
          "Those of flow or Zeek rows that come without their header: default, or its titles with commas between them. Separate several layouts by semicolons, and add skip to pass over other rows.")
  private @Nullable String columns;

  @Option(
      names = "--realm",
      paramLabel = "REALM",
      description = "The whole realm that its logs mean by a short name that two domains share.")
  private @Nullable String realm;

  @Option(
      names = "--default-format",
      paramLabel = "FORMAT",
      description =
          "The format or mapping of an agent's events whose format is not recognized, or skip to pass over them.")
  private @Nullable String defaultFormat;

  /** The caller may add to the result. */
  Map<SenderFact, String> facts() {
    var facts = new EnumMap<SenderFact, String>(SenderFact.class);
    facts.compute(SenderFact.TIME_ZONE, (_, _) -> timeZone);
    facts.compute(SenderFact.COLUMNS, (_, _) -> columns);
    facts.compute(SenderFact.REALM, (_, _) -> realm);
    facts.compute(SenderFact.DEFAULT_FORMAT, (_, _) -> defaultFormat);
    return facts;
  }

  /** Adds the answers of a person at the console. A script is only told what is not stated. */
  static void askForOthers(
      String token, Map<SenderFact, String> facts, @Nullable Console console, Terminal terminal) {
    List<SenderFact> open =
        Stream.of(SenderFact.TIME_ZONE, SenderFact.COLUMNS)
            .filter(it -> !facts.containsKey(it))
            .toList();
    if (console != null && console.isTerminal()) {
      for (SenderFact fact : open) {
        String answer = Objects.toString(console.readLine("%s", QUESTIONS.get(fact)), "").strip();
        if (!answer.isEmpty()) {
          facts.put(fact, answer);
        }
      }
    } else if (!open.isEmpty()) {
      terminal.note(
          "Records with local times, as in CEF, need a zone, and rows without a header need columns. If %s will send any, first run \"ringstream token state %1$s\" with %s."
              .formatted(
                  token,
                  open.stream().map(SenderFact::option).collect(Collectors.joining(" or "))));
    }
  }
}
