package io.ringstream.api;

import java.time.Instant;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** What the text of a valid predicate shows without being compiled. */
public final class PredicateText {
  private static final Pattern NOW = Pattern.compile("\\bnow\\b");
  private static final Pattern NAME = Pattern.compile("\\b(src|dst)\\b");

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

  /** Puts that time in the place of each word that is surely a use of {@code now}. */
  public static String withNow(String cel, Instant now) {
    var text = new StringBuilder(cel);
    for (MatchResult use : NOW.matcher(codeAtStart(cel)).results().toList().reversed()) {
      text.replace(use.start(), use.end(), "timestamp('" + now + "')");
    }
    return text.toString();
  }

  /** As much of the text as can be read with certainty, with spaces in place of its strings. */
  private static String codeAtStart(String cel) {
    var code = new StringBuilder();
    int at = 0;
    // In a comment or a quoted name a quotation mark begins no string, so the rest all counts.
    while (at < cel.length() && !cel.startsWith("//", at) && cel.charAt(at) != '`') {
      String next = cel.substring(at, at + 1);
      if (next.equals("\"") || next.equals("'")) {
        String quote = cel.startsWith(next.repeat(3), at) ? next.repeat(3) : next;
        int end = cel.indexOf(quote, at + quote.length());
        if (end < 0 || cel.charAt(end - 1) == '\\') {
          // Parsers differ on whether that ends a raw string.
          break;
        }
        code.repeat(' ', end + quote.length() - at);
        at = end + quote.length();
      } else {
        code.append(next);
        at++;
      }
    }
    return code.toString();
  }
}
