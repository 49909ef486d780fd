package io.ringstream.predicate.compile;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Says what to write instead of a common mistake. It reads only the text around the place that the
 * compiler has refused, so it never changes what is accepted.
 */
final class SlipAdvice {
  /** How many characters on each side of the fault are read, which bounds the patterns' work. */
  private static final int CONTEXT_CHARS = 200;

  private static final String VARIABLES =
      "time, now, src, dst, sensor, kind, sender, received, tags";
  private static final String NO_VARIABLE =
      "(?!(?:" + VARIABLES.replace(", ", "|") + ")(?![\\w:@/-]))";
  private static final String TIME = "\\b(?:time|received|now)\\b";
  private static final String COMPARED = "\\s*(?:[<>]=?|[=!]=)\\s*";
  private static final String STRING = "(\"[^\"]*\"|'[^']*')";
  private static final String DATE =
      "[\"']?(\\d{4}-\\d\\d-\\d\\d)(?:[T ](\\d\\d:\\d\\d)(:[\\d.]+)?(Z|[+-]\\d\\d:\\d\\d)?)?[\"']?";
  private static final Map<String, String> OPERATORS =
      Map.of("and", "&&", "or", "||", "=", "==", "===", "==", "<>", "!=", "!==", "!=");

  private record Slip(Pattern pattern, Function<MatchResult, String> advice) {
    Slip(String regex, Function<MatchResult, String> advice) {
      this(Pattern.compile(regex), advice);
    }
  }

  /** The first that covers the fault applies. */
  private static final List<Slip> SLIPS =
      List.of(
          new Slip(
              "(?i)(?<=[\\s)])(?:and|or)(?=[\\s(])|[=!]==|<>|(?<![<>=!])=(?![=~<>])",
              slip ->
                  "Write %s instead of %s."
                      .formatted(
                          OPERATORS.get(slip.group().toLowerCase(Locale.ROOT)), slip.group())),
          new Slip(
              "(?i)(?<![^\\s(])not(?:\\s+\\S|\\()",
              _ -> "Negate a test with ! and parentheses, as in !(\"keep\" in tags)."),
          new Slip(
              "!\\s*" + STRING + "\\s+in\\s+tags",
              slip -> "Put the test in parentheses: write !(%s in tags).".formatted(slip.group(1))),
          new Slip(TIME + COMPARED + DATE, SlipAdvice::timestamp),
          new Slip(DATE + COMPARED + TIME, SlipAdvice::timestamp),
          new Slip(
              "(?:"
                  + TIME
                  + "\\s*(?:[-+]|[<>]=?)|duration\\()\\s*[\"']?(\\d{1,9}) ?"
                  + "(w|weeks?|d|days?|h|hours?|m|minutes?|s|seconds?)\\b",
              SlipAdvice::duration),
          new Slip(
              "\\btags\\s*(==|!=|\\.contains\\()\\s*" + STRING,
              slip -> tagTest(slip.group(1), slip.group(2))),
          new Slip(
              STRING + "\\s*(==|!=)\\s*tags\\b", slip -> tagTest(slip.group(2), slip.group(1))),
          new Slip(
              "\\bin\\s*\\(\\s*" + STRING + "\\s*[,)]",
              _ -> "A list has square brackets, as in kind in [\"dns\", \"tls\"]."),
          new Slip(
              "\\b(?:src|dst|sensor|kind|sender)\\s*(?:[=!]=|in\\s*\\[)\\s*"
                  + NO_VARIABLE
                  + "(\\w[\\w:.@/-]*+)(?![(\"'])",
              slip -> "Text needs quotes: write \"%s\".".formatted(slip.group(1))),
          new Slip(
              "\\s(?i:contains|startswith|endswith|matches|like)\\s|\\.(?:starts|ends)_?with\\(|=~",
              _ ->
                  "Test a text as in dst.endsWith(\".example\"). The other tests are startsWith, contains and matches."));

  private static final Pattern UNDECLARED = Pattern.compile("undeclared reference to '(\\w+)'");

  private SlipAdvice() {}

  /** Advice for the fault at that index of {@code cel}, or else the compiler's own message. */
  static String explain(String cel, int index, String message) {
    int from = Math.max(0, index - CONTEXT_CHARS);
    int to = Math.min(cel.length(), index + CONTEXT_CHARS);
    return SLIPS.stream()
        .flatMap(
            slip ->
                slip.pattern()
                    .matcher(cel)
                    .region(from, to)
                    .results()
                    .filter(match -> match.start() <= index && index < match.end())
                    .filter(match -> match.end() < to || to == cel.length())
                    .map(slip.advice()))
        .findFirst()
        .or(() -> cel.startsWith("(", index) ? Optional.empty() : unknownVariable(message))
        .orElse(message);
  }

  private static Optional<String> unknownVariable(String message) {
    return UNDECLARED
        .matcher(message)
        .results()
        .findFirst()
        .map(
            name ->
                "There is no variable %s. Put text in quotes, or use one of these: %s."
                    .formatted(name.group(1), VARIABLES));
  }

  private static String timestamp(MatchResult date) {
    return "Write this time as timestamp(\"%sT%s%s%s\")."
        .formatted(
            date.group(1),
            Optional.ofNullable(date.group(2)).orElse("00:00"),
            Optional.ofNullable(date.group(3)).orElse(":00"),
            Optional.ofNullable(date.group(4)).orElse("Z"));
  }

  private static String duration(MatchResult span) {
    long amount = Long.parseLong(span.group(1));
    char unit = span.group(2).charAt(0);
    String text =
        switch (unit) {
          case 'w' -> 7 * 24 * amount + "h";
          case 'd' -> 24 * amount + "h";
          default -> Long.toString(amount) + unit;
        };
    return "Write this length of time as duration(\"%s\").".formatted(text);
  }

  private static String tagTest(String operator, String tag) {
    String test = tag + " in tags";
    return "tags is a list: write %s.".formatted(operator.equals("!=") ? "!(" + test + ")" : test);
  }
}
