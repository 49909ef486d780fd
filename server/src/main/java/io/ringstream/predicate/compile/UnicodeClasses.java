package io.ringstream.predicate.compile;

import static java.util.stream.Collectors.joining;

import io.ringstream.predicate.Formula;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives classes such as {@code \p{Cyrillic}} the characters of the JDK's Unicode, since RE2/J's own
 * tables are many years older. The formula carries them, so every replica has the same.
 *
 * <p>A class is stored as the lengths of the runs of code points that are out of it and in it, in
 * turn.
 */
final class UnicodeClasses {
  /** Any escape, so that a {@code p} after an escaped backslash is not taken for a class. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:(?<p>[pP])(?:\\{\\^?(?<long>\\w+)}|(?<short>\\w))|.)", Pattern.DOTALL);

  /** By the numbers that {@link Character#getType} gives. */
  private static final List<String> CATEGORIES =
      List.of(
          "- Lu Ll Lt Lm Lo Mn Me Mc Nd Nl No Zs Zl Zp Cc Cf - Co Cs Pd Ps Pe Pc Po Sm Sc Sk So Pi Pf"
              .split(" "));

  /** Only names that RE2/J has accepted get here, and it knows about 130. */
  private static final Map<String, Optional<List<Integer>>> KNOWN = new ConcurrentHashMap<>();

  private UnicodeClasses() {}

  /** The classes in a valid pattern. None under (?i), where RE2/J hangs on some newer letters. */
  static Map<String, List<Integer>> in(String regex) {
    var classes = new TreeMap<String, List<Integer>>();
    if (!RegexValidator.mayIgnoreCase(regex)) {
      RegexTokens.of(regex).stream()
          .filter(token -> !token.startsWith("\\Q"))
          .flatMap(token -> ESCAPE.matcher(token).results())
          .filter(escape -> escape.group("p") != null)
          .map(UnicodeClasses::nameOf)
          .forEach(
              name ->
                  KNOWN
                      .computeIfAbsent(name, UnicodeClasses::runsOf)
                      .ifPresent(runs -> classes.put(name, runs)));
    }
    return classes;
  }

  /** The pattern to run: the stored one, with each of its stored classes written out as ranges. */
  static String expanded(Formula.Matches matches) {
    return matches.classes().isEmpty()
        ? matches.regex()
        : RegexTokens.of(matches.regex()).stream()
            .map(token -> expanded(token, matches.classes()))
            .collect(joining());
  }

  private static String expanded(String token, Map<String, List<Integer>> classes) {
    if (token.startsWith("\\Q")) {
      return token;
    }
    return ESCAPE
        .matcher(token)
        .replaceAll(
            escape -> {
              List<Integer> runs = escape.group("p") == null ? null : classes.get(nameOf(escape));
              if (runs == null) {
                return Matcher.quoteReplacement(escape.group());
              }
              String ranges =
                  ranges(runs, escape.group("p").equals("P") != escape.group().contains("^"));
              return Matcher.quoteReplacement(token.startsWith("[") ? ranges : "[" + ranges + "]");
            });
  }

  private static String nameOf(MatchResult escape) {
    return escape.group("long") != null ? escape.group("long") : escape.group("short");
  }

  private static String ranges(List<Integer> runs, boolean isNegated) {
    var ranges = new StringBuilder();
    int from = 0;
    for (int i = 0; i < runs.size(); from += runs.get(i++)) {
      if (runs.get(i) > 0 && (i % 2 == 1) != isNegated) {
        ranges.append("\\x{").append(Integer.toHexString(from));
        ranges.append("}-\\x{").append(Integer.toHexString(from + runs.get(i) - 1)).append('}');
      }
    }
    return ranges.toString();
  }

  private static Optional<List<Integer>> runsOf(String name) {
    if (CATEGORIES.stream().anyMatch(category -> category.startsWith(name))) {
      return Optional.of(
          runsOf(point -> CATEGORIES.get(Character.getType(point)).startsWith(name)));
    }
    try {
      Character.UnicodeScript script = Character.UnicodeScript.forName(name);
      return Optional.of(runsOf(point -> Character.UnicodeScript.of(point) == script));
    } catch (IllegalArgumentException noScript) {
      return Optional.empty();
    }
  }

  private static List<Integer> runsOf(IntPredicate isMember) {
    var runs = new ArrayList<Integer>();
    int from = 0;
    for (int point = 0; point <= Character.MAX_CODE_POINT; point++) {
      if (isMember.test(point) != (runs.size() % 2 == 1)) {
        runs.add(point - from);
        from = point;
      }
    }
    runs.add(Character.MAX_CODE_POINT + 1 - from);
    return List.copyOf(runs);
  }
}
