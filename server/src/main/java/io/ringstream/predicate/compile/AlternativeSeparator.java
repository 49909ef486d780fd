package io.ringstream.predicate.compile;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Works around a bug of RE2/J 1.8. When it factors a common first letter out of neighbouring
 * alternatives, it takes {@code W} and {@code [Ww]} for the same. An empty group in front of an
 * alternative prevents that. The pattern is rewritten when it is compiled, and not when it is run,
 * so that a job that is already stored keeps its meaning.
 */
final class AlternativeSeparator {
  /** The bug needs a capital letter, which may be written as an escape. */
  private static final Pattern CAPITAL = Pattern.compile("[A-Z\\P{ASCII}]|\\\\[x0-7]");

  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:\\^?[a-z]+:]");

  private AlternativeSeparator() {}

  /** A pattern with the same meaning as {@code regex}, which must be valid. */
  static String separated(String regex) {
    if (!CAPITAL.matcher(regex).find()) {
      return regex;
    }
    var separated = new StringBuilder();
    for (int at = 0; at < regex.length(); ) {
      int end = tokenEnd(regex, at);
      separated.append(regex, at, end).append(regex.charAt(at) == '|' ? "()" : "");
      at = end;
    }
    return separated.toString();
  }

  private static int tokenEnd(String regex, int at) {
    if (regex.startsWith("\\Q", at)) {
      int end = regex.indexOf("\\E", at + 2);
      return end < 0 ? regex.length() : end + 2;
    }
    return switch (regex.charAt(at)) {
      case '\\' -> at + 2;
      case '[' -> classEnd(regex, regex.startsWith("[^", at) ? at + 2 : at + 1);
      default -> at + 1;
    };
  }

  /** A class's first character may be a closing bracket. */
  private static int classEnd(String regex, int first) {
    Matcher named = NAMED_CLASS.matcher(regex);
    int at = first;
    while (at < regex.length() && (at == first || regex.charAt(at) != ']')) {
      if (named.region(at, regex.length()).lookingAt()) {
        at = named.end();
      } else {
        at += regex.charAt(at) == '\\' ? 2 : 1;
      }
    }
    return Math.min(at + 1, regex.length());
  }
}
