package io.ringstream.regex;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** RE2/J 1.8 never returns from folding the case of U+1C80 to U+1C88, alone or within a range. */
public final class CaseFolding {
  private static final String ENDLESS =
      new String(IntStream.rangeClosed(0x1c80, 0x1c88).toArray(), 0, 9);
  private static final Pattern IGNORE_CASE = Pattern.compile("\\(\\?[imsU]*i");

  /** Matches a character from U+1C00 upward, written as itself or as an escape. */
  private static final Pattern HIGH_CHARACTER =
      Pattern.compile("[^\\x00-\\x{1BFF}]|\\\\x\\{0*+(?!1[0-9abAB]..})\\p{XDigit}{4}");

  private CaseFolding() {}

  public static boolean isUsedIn(String regex) {
    return IGNORE_CASE.matcher(regex).find();
  }

  /** A cautious test, which needs no valid pattern. */
  public static boolean meetsHighCharacter(String regex) {
    return isUsedIn(regex) && HIGH_CHARACTER.matcher(regex).find();
  }

  /**
   * A closer test, which lets {@code (?i)} stand beside Japanese words, for example.
   *
   * @throws com.google.re2j.PatternSyntaxException if it cannot tell, because the pattern is
   *     invalid
   */
  public static boolean mayNeverEnd(String regex) {
    if (!meetsHighCharacter(regex)) {
      return false;
    }
    // Only a valid pattern can be split. With another flag for i, it is safe to compile.
    var _ = com.google.re2j.Pattern.compile(IGNORE_CASE.matcher(regex).replaceAll("(?s"));
    List<String> tokens = RegexTokens.of(regex);
    return RegexTokens.ignoringCase(tokens).stream()
        .mapToObj(tokens::get)
        .filter(token -> HIGH_CHARACTER.matcher(token).find())
        .map(token -> token.startsWith("[^") ? withoutNegation(token) : token)
        .anyMatch(token -> com.google.re2j.Pattern.compile(token).matcher(ENDLESS).find());
  }

  private static String withoutNegation(String negated) {
    return (negated.startsWith("[^^") ? "[\\" : "[") + negated.substring(2);
  }
}
