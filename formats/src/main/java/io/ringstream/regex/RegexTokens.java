package io.ringstream.regex;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Splits a valid RE2 pattern into quotations, classes, escapes, openings of groups and single
 * characters.
 */
public final class RegexTokens {
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:\\^?[a-z]+:]");

  /** An escape with a number, or the opening of a group that has a name or flags. */
  private static final Pattern COMPOUND =
      Pattern.compile(
          "\\\\(?:x\\{\\p{XDigit}+}|x\\p{XDigit}{2}|[0-7]{1,3})|\\(\\?(?:P?<\\w+>|[imsU-]*[:)])");

  private RegexTokens() {}

  public static List<String> of(String regex) {
    var tokens = new ArrayList<String>();
    for (int at = 0; at < regex.length(); at += tokens.getLast().length()) {
      tokens.add(regex.substring(at, tokenEnd(regex, at)));
    }
    return tokens;
  }

  /** The indexes of the tokens for which (?i) is in force. */
  public static BitSet ignoringCase(List<String> tokens) {
    var caseless = new BitSet();
    var outer = new ArrayDeque<Boolean>();
    boolean ignores = false;
    for (int i = 0; i < tokens.size(); i++) {
      String token = tokens.get(i);
      if (token.equals(")")) {
        ignores = outer.pop();
      } else if (token.startsWith("(") && !token.endsWith(")")) {
        outer.push(ignores);
      }
      if (token.startsWith("(?") && !token.endsWith(">") && token.contains("i")) {
        ignores = token.lastIndexOf('-', token.lastIndexOf('i')) < 0;
      }
      caseless.set(i, ignores);
    }
    return caseless;
  }

  private static int tokenEnd(String regex, int at) {
    if (regex.startsWith("\\Q", at)) {
      int end = regex.indexOf("\\E", at + 2);
      return end < 0 ? regex.length() : end + 2;
    }
    if (regex.startsWith("\\p", at) || regex.startsWith("\\P", at)) {
      return regex.charAt(at + 2) == '{' ? regex.indexOf('}', at) + 1 : at + 3;
    }
    Matcher compound = COMPOUND.matcher(regex).region(at, regex.length());
    if (compound.lookingAt()) {
      return compound.end();
    }
    return switch (regex.charAt(at)) {
      case '\\' -> regex.offsetByCodePoints(at, 2);
      case '[' -> classEnd(regex, regex.startsWith("[^", at) ? at + 2 : at + 1);
      default -> regex.offsetByCodePoints(at, 1);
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
