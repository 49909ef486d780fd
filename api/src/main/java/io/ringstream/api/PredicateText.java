package io.ringstream.api;

import java.time.Instant;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** What the text of a valid predicate shows without being compiled. */
public final class PredicateText {
  private static final Pattern NOW = Pattern.compile("\\bnow\\b");
  private static final Pattern NAME = Pattern.compile("\\b(src|dst)\\b");

  private static final Pattern RAW = Pattern.compile("(?i)rb?$");
  private static final Pattern MACRO_OF_NOW =
      Pattern.compile("\\b(all|exists|exists_one|map|filter)\\s*\\((?=\\s*now\\s*,)");

  /** With a dot before it, the word may mean the time even there. */
  private static final Pattern VARIABLE = Pattern.compile("(?<!\\.)\\bnow\\b");

  private PredicateText() {}

  /** False only if it surely does not use {@code now}. The word within a string is no use. */
  public static boolean usesNow(String cel) {
    return mayUse(NOW, cel);
  }

  /** False only if it surely reads neither {@code src} nor {@code dst}. */
  public static boolean readsNames(String cel) {
    return mayUse(NAME, cel);
  }

  private static boolean mayUse(Pattern word, String cel) {
    String code = codeAtStart(cel);
    return word.matcher(code + cel.substring(code.length())).find();
  }

  /** True only if that is surely found outside its strings and comments. */
  public static boolean hasInCode(Pattern wanted, String cel) {
    return wanted.matcher(codeAtStart(cel)).find();
  }

  /** Puts that time in the place of each word that is surely a use of {@code now}. */
  public static String withNow(String cel, Instant now) {
    var text = new StringBuilder(cel);
    for (MatchResult use : NOW.matcher(codeAtStart(cel)).results().toList().reversed()) {
      text.replace(use.start(), use.end(), "timestamp('" + now + "')");
    }
    return text.toString();
  }

  /**
   * As much of the text as can be read with certainty, with spaces in place of its strings, its
   * comments and the variables of macros that are called {@code now}.
   */
  private static String codeAtStart(String cel) {
    var code = new StringBuilder();
    // In a quoted name a quotation mark begins no string, so the rest all counts.
    for (int at = 0; at < cel.length() && cel.charAt(at) != '`'; at = code.length()) {
      char next = cel.charAt(at);
      if (next != '"' && next != '\'' && !cel.startsWith("//", at)) {
        code.append(next);
        continue;
      }
      int end = next == '/' ? endOfComment(cel, at) : endOfString(cel, at);
      if (end < 0) {
        break;
      }
      code.repeat(' ', end - at);
    }
    MACRO_OF_NOW.matcher(code).results().toList().forEach(it -> hideVariable(code, it.end()));
    return code.toString();
  }

  /** Negative if a lone carriage return may end it. */
  private static int endOfComment(String cel, int start) {
    int lineEnd = cel.indexOf('\n', start);
    int end = lineEnd < 0 ? cel.length() : lineEnd;
    return cel.indexOf('\r', start, end - 1) < 0 ? end : -1;
  }

  /** Negative if it has no certain end. */
  private static int endOfString(String cel, int start) {
    String mark = cel.substring(start, start + 1);
    String quote = cel.startsWith(mark.repeat(3), start) ? mark.repeat(3) : mark;
    boolean isRaw = RAW.matcher(cel).region(Math.max(0, start - 2), start).find();
    for (int at = start + quote.length(); at < cel.length(); at++) {
      if (cel.startsWith(quote, at)) {
        // Parsers differ on whether that ends a raw string.
        return isRaw && cel.charAt(at - 1) == '\\' ? -1 : at + quote.length();
      } else if (!isRaw && cel.charAt(at) == '\\') {
        at++;
      }
    }
    return -1;
  }

  /** Up to the bracket that closes the macro whose arguments begin there. */
  private static void hideVariable(StringBuilder code, int start) {
    int end = start;
    for (int depth = 1; end < code.length() && depth > 0; end++) {
      depth += code.charAt(end) == '(' ? 1 : code.charAt(end) == ')' ? -1 : 0;
    }
    code.replace(start, end, VARIABLE.matcher(code.substring(start, end)).replaceAll("   "));
  }
}
