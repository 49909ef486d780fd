package io.ringstream.predicate.compile;

import io.ringstream.predicate.Formula;
import io.ringstream.regex.RegexTokens;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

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

  /** A class may not be empty, and no text has a surrogate. */
  private static final String NO_CHARACTER = "\\x{D800}";

  private UnicodeClasses() {}

  /** The classes in a valid pattern. Under (?i), each token that has one is stored as a whole. */
  static Map<String, List<Integer>> in(String regex) {
    var classes = new TreeMap<String, List<Integer>>();
    List<String> tokens = RegexTokens.of(regex);
    BitSet caseless = RegexTokens.ignoringCase(tokens);
    for (int i = 0; i < tokens.size(); i++) {
      List<MatchResult> escapes = knownClassesIn(tokens.get(i));
      if (!caseless.get(i)) {
        escapes.forEach(escape -> classes.put(nameOf(escape), runsOf(escape).orElseThrow()));
      } else if (!escapes.isEmpty()) {
        classes.put(placeKey(i), runsOf(caselessPoints(tokens.get(i), escapes)));
      }
    }
    return classes;
  }

  /** The pattern to run: the stored one, with each of its stored classes written out as ranges. */
  static String expanded(Formula.Matches matches) {
    if (matches.classes().isEmpty()) {
      return matches.regex();
    }
    List<String> tokens = RegexTokens.of(matches.regex());
    var regex = new StringBuilder();
    for (int i = 0; i < tokens.size(); i++) {
      List<Integer> whole = matches.classes().get(placeKey(i));
      regex.append(
          whole == null
              ? expanded(tokens.get(i), matches.classes())
              : "(?-i:[" + ranges(whole, false) + NO_CHARACTER + "])");
    }
    return regex.toString();
  }

  private static String placeKey(int token) {
    return "@" + token;
  }

  private static List<MatchResult> knownClassesIn(String token) {
    return token.startsWith("\\Q")
        ? List.of()
        : ESCAPE
            .matcher(token)
            .results()
            .filter(escape -> escape.group("p") != null && runsOf(escape).isPresent())
            .toList();
  }

  /** As in RE2, each class is folded first, and then negated. */
  private static BitSet caselessPoints(String token, List<MatchResult> escapes) {
    boolean isNegated = token.startsWith("[^");
    var points = new BitSet();
    var rest = new StringBuilder(token);
    for (MatchResult escape : escapes.reversed()) {
      BitSet ofClass = pointsOf(runsOf(escape).orElseThrow());
      CaselessClass.fold(ofClass);
      ofClass.flip(0, isNegated(escape) ? CaselessClass.CODE_POINTS : 0);
      points.or(ofClass);
      // Like the class that it stands for, this one cannot be the end of a range.
      rest.replace(escape.start(), escape.end(), "\\P{Any}");
    }
    if (token.startsWith("[")) {
      BitSet others = CaselessClass.of(rest.toString());
      others.flip(0, isNegated ? CaselessClass.CODE_POINTS : 0);
      points.or(others);
    }
    points.flip(0, isNegated ? CaselessClass.CODE_POINTS : 0);
    return points;
  }

  private static boolean isNegated(MatchResult escape) {
    return escape.group("p").equals("P") != escape.group().contains("^");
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
              String ranges = ranges(runs, isNegated(escape));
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

  private static Optional<List<Integer>> runsOf(MatchResult escape) {
    return KNOWN.computeIfAbsent(nameOf(escape), UnicodeClasses::runsOf);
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
    var points = new BitSet();
    IntStream.range(0, CaselessClass.CODE_POINTS).filter(isMember).forEach(points::set);
    return runsOf(points);
  }

  private static List<Integer> runsOf(BitSet points) {
    var runs = new ArrayList<Integer>();
    for (int from = 0; from < CaselessClass.CODE_POINTS; from += runs.getLast()) {
      int to = runs.size() % 2 == 0 ? points.nextSetBit(from) : points.nextClearBit(from);
      runs.add((to < 0 ? CaselessClass.CODE_POINTS : to) - from);
    }
    return List.copyOf(runs);
  }

  private static BitSet pointsOf(List<Integer> runs) {
    var points = new BitSet();
    for (int i = 0, from = 0; i < runs.size(); from += runs.get(i++)) {
      points.set(from, from + runs.get(i), i % 2 == 1);
    }
    return points;
  }
}
