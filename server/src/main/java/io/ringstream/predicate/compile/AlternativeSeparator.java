package io.ringstream.predicate.compile;

import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Works around a bug of RE2/J 1.8. When it factors a common first letter out of neighbouring
 * alternatives, it takes {@code W} and {@code [Ww]} for the same. An empty group in front of an
 * alternative prevents that. A formula says whether it needs this, so that a job that is already
 * stored keeps its meaning.
 */
final class AlternativeSeparator {
  /** The bug needs a capital letter, which may be written as an escape. */
  private static final Pattern CAPITAL = Pattern.compile("[A-Z\\P{ASCII}]|\\\\[x0-7]");

  private AlternativeSeparator() {}

  /** A letter in both cases takes a class, a flag or a group that does not capture. */
  static boolean isNeeded(String regex) {
    return CAPITAL.matcher(regex).find() && (regex.contains("[") || regex.contains("(?"));
  }

  /** A pattern with the same meaning as {@code regex}, which must be valid. */
  static String separated(String regex) {
    return RegexTokens.of(regex).stream()
        .map(token -> token.equals("|") ? "|()" : token)
        .collect(Collectors.joining());
  }
}
