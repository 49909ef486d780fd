package io.ringstream.regex;

import com.google.re2j.Pattern;

/** Estimates the time that a pattern takes to compile, and the memory that it then holds. */
public final class PatternCost {
  private static final java.util.regex.Pattern UNICODE_CLASS =
      java.util.regex.Pattern.compile("\\\\[pP]");

  private PatternCost() {}

  /**
   * An estimate from the text alone, in steps of about a microsecond. The size of the program does
   * not show this cost: 490 alternatives of {@code \pL} take a third of a second, and give three
   * instructions. Such a class has hundreds of ranges, which are sorted again at each merge with
   * another class, and (?i) folds the case of a range one character at a time.
   */
  public static long compileSteps(String regex) {
    long classes = UNICODE_CLASS.matcher(regex).results().count();
    long steps = regex.length() + classes * (60 + 10 * (classes + count(regex, '|')));
    if (CaseFolding.isUsedIn(regex)) {
      boolean mayBeWide = regex.contains("\\x{") || regex.chars().anyMatch(unit -> unit > 0x7f);
      steps += count(regex, '-') * (mayBeWide ? 150 : 16);
    }
    return steps;
  }

  /** A pattern keeps its matchers' queues too, and a Unicode class has hundreds of ranges. */
  public static int bytesOf(String regex, Pattern pattern) {
    return Math.toIntExact(4_096 + 192L * pattern.programSize() + 64 * compileSteps(regex));
  }

  private static long count(String regex, char sought) {
    return regex.chars().filter(unit -> unit == sought).count();
  }
}
