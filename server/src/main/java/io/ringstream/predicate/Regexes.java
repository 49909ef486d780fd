package io.ringstream.predicate;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.regex.Matcher;

/** Admits only regular expressions that are valid and cheap, both to compile and to run. */
final class Regexes {
  private static final int MAX_LENGTH = 2_000;
  private static final int MAX_INSTRUCTIONS = 2_000;
  private static final int MAX_ESTIMATE = 250_000;

  /** A counted repetition, and before it the end of a group or quotation if there is one. */
  private static final java.util.regex.Pattern REPETITION =
      java.util.regex.Pattern.compile("(\\)|\\\\E)?\\{(?:\\d+,)?(\\d+),?}");

  private static final java.util.regex.Pattern IGNORE_CASE =
      java.util.regex.Pattern.compile("\\(\\?[msU]*i");

  /** A character from U+1C00 upward, as itself or as an escape. */
  private static final java.util.regex.Pattern HIGH_CHARACTER =
      java.util.regex.Pattern.compile(
          "[^\\x00-\\x{1BFF}]|\\\\x\\{0*+(?!1[0-9abAB]..})\\p{XDigit}{4}");

  private Regexes() {}

  static String checked(Value value) {
    if (!(value.text() instanceof Text.Literal(String regex))) {
      throw new Objection(
          "A regular expression must be a constant. To compare one field with another, use"
              + " contains, startsWith or endsWith.");
    }
    // RE2/J never returns from folding the case of U+1C80 to U+1C88, alone or within a range.
    if (IGNORE_CASE.matcher(regex).find() && HIGH_CHARACTER.matcher(regex).find()) {
      throw new Objection(
          "(?i) cannot be used with characters from U+1C00 upward. Write both cases, as in [Aa].");
    }
    if (regex.length() > MAX_LENGTH
        || estimate(regex) > MAX_ESTIMATE
        || instructions(regex) > MAX_INSTRUCTIONS) {
      throw new Objection(
          "This regular expression is too large. Write + or * for counted repetitions, or test"
              + " against a list with in.");
    }
    return regex;
  }

  static int instructions(String regex) {
    try {
      return Pattern.compile(regex).programSize();
    } catch (PatternSyntaxException bad) {
      throw new Objection("This is not a regular expression in RE2's syntax: " + bad.getMessage());
    }
  }

  /**
   * RE2/J writes repetitions out in full before it can be asked their size, and nested ones can
   * fill the heap. This supposes that every repeated group is nested in the next.
   */
  private static double estimate(String regex) {
    double ofGroups = 1;
    double ofOthers = 1;
    for (Matcher repetition = REPETITION.matcher(regex); repetition.find(); ) {
      double count = Math.max(1, Double.parseDouble(repetition.group(2)));
      if (repetition.group(1) != null) {
        ofGroups *= count;
      } else {
        ofOthers = Math.max(ofOthers, count);
      }
    }
    return regex.length() * ofGroups * ofOthers;
  }
}
