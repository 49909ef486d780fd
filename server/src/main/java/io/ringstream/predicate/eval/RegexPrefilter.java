package io.ringstream.predicate.eval;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds plain text that every match of a regular expression contains. Searching for it is many
 * times quicker than running RE2/J, and turns most names away.
 */
final class RegexPrefilter {
  /** Flags, quotations and named classes change how what follows them is read. */
  private static final Pattern UNCLEAR = Pattern.compile("\\(\\?[^:]|\\\\Q|\\[:");

  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<literal>  \\\\\\p{Punct} | [\\p{ASCII}&&[^\\\\\\[(){|*+?.^$]] )
          | (?<repeat> [*+?] | \\{\\d+(,\\d*)?} )
          | \\[ \\^?+ \\]?+ (?: \\\\. | [^\\]\\\\] )*+ \\]
          | \\\\[dDsSwWbBAz] | [()|.^$] | \\P{ASCII}
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private RegexPrefilter() {}

  /** The longest run of literals outside any group, or the empty string when in any doubt. */
  static String of(String regex) {
    if (UNCLEAR.matcher(regex).find()) {
      return "";
    }
    String longest = "";
    var run = new StringBuilder();
    int depth = 0;
    Matcher token = TOKEN.matcher(regex);
    for (int at = 0; at < regex.length(); at = token.end()) {
      char first = regex.charAt(at);
      if (!token.region(at, regex.length()).lookingAt() || (first == '|' && depth == 0)) {
        return "";
      }
      if (token.group("literal") != null && depth == 0) {
        run.append(regex.charAt(token.end() - 1));
        continue;
      }
      if (token.group("repeat") != null && !run.isEmpty()) {
        run.setLength(run.length() - 1);
      }
      longest = longer(longest, run);
      run.setLength(0);
      depth += (first == '(' ? 1 : 0) - (first == ')' ? 1 : 0);
    }
    return longer(longest, run);
  }

  private static String longer(String longest, StringBuilder run) {
    return run.length() > longest.length() ? run.toString() : longest;
  }
}
