package io.ringstream.regex;

import static java.util.stream.Collectors.joining;

import java.util.regex.Pattern;

/**
 * Works around a bug of RE2/J 1.8. When it factors a common first letter out of neighbouring
 * alternatives, it takes {@code W} and {@code [Ww]} for the same. It compares classes correctly, so
 * each capital becomes a class, with a surrogate that no text has. That adds no instruction.
 */
public final class CapitalGuard {
  /** The bug needs a capital letter, which may be written as an escape. */
  private static final Pattern CAPITAL = Pattern.compile("[A-Z\\P{ASCII}]|\\\\[x0-7]");

  /** The tokens that stand for one character, other than escapes such as {@code \\B}. */
  private static final Pattern CHARACTER =
      Pattern.compile("[^\\\\(].*|\\\\[^A-Za-z].*|\\\\x.*", Pattern.DOTALL);

  private CapitalGuard() {}

  /** A letter in both cases takes a class, a flag or a group that does not capture. */
  public static boolean isNeeded(String regex) {
    return CAPITAL.matcher(regex).find() && (regex.contains("[") || regex.contains("(?"));
  }

  /** A pattern with the same meaning as {@code regex}, which must be valid. */
  public static String guarded(String regex) {
    return RegexTokens.of(regex).stream()
        .map(token -> token.startsWith("\\Q") ? guardedQuotation(token) : guardedToken(token))
        .collect(joining());
  }

  private static String guardedQuotation(String token) {
    String text = token.substring(2, token.length() - (token.endsWith("\\E") ? 2 : 0));
    return CAPITAL.matcher(text).find()
        ? text.codePoints()
            .mapToObj(point -> guardedToken("\\x{" + Integer.toHexString(point) + "}"))
            .collect(joining())
        : token;
  }

  private static String guardedToken(String token) {
    return CHARACTER.matcher(token).matches() && CAPITAL.matcher(token).find()
        ? "(?:" + token + "|\\x{D800})"
        : token;
  }
}
