package io.ringstream.predicate.compile;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.StringExpr;
import java.util.regex.Matcher;

/** Admits only regular expressions that are valid and cheap, both to compile and to run. */
public final class RegexValidator {
  private static final int MAX_LENGTH = 2_000;
  private static final int MAX_INSTRUCTIONS = 600;

  private static final int MAX_GUARDED_INSTRUCTIONS = 5_000;

  private static final int MAX_ESTIMATE = 250_000;
  private static final int MAX_COMPILE_STEPS = 5_000;
  private static final long MAX_CACHED_BYTES = 8 << 20;

  /** Each change of the metadata makes every mute and tagging ready to run again. */
  private static final Cache<String, Pattern> COMPILED =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher(RegexValidator::bytesOf)
          .build();

  private static final java.util.regex.Pattern UNICODE_CLASS =
      java.util.regex.Pattern.compile("\\\\[pP]");

  /** A counted repetition, and before it the end of a group or quotation if there is one. */
  private static final java.util.regex.Pattern REPETITION =
      java.util.regex.Pattern.compile("(\\)|\\\\E)?\\{(?:\\d+,)?(\\d+),?}");

  private static final java.util.regex.Pattern IGNORE_CASE =
      java.util.regex.Pattern.compile("\\(\\?[msU]*i");

  /** Matches a character from U+1C00 upward, written as itself or as an escape. */
  private static final java.util.regex.Pattern HIGH_CHARACTER =
      java.util.regex.Pattern.compile(
          "[^\\x00-\\x{1BFF}]|\\\\x\\{0*+(?!1[0-9abAB]..})\\p{XDigit}{4}");

  private RegexValidator() {}

  static String checked(SymbolicValue value) {
    if (!(value.text() instanceof StringExpr.Literal(String regex))) {
      throw new UnsupportedExpression(
          "A regular expression must be a constant. To compare one field with another, use"
              + " contains, startsWith or endsWith.");
    }
    // RE2/J never returns from folding the case of U+1C80 to U+1C88, alone or within a range.
    if (IGNORE_CASE.matcher(regex).find() && HIGH_CHARACTER.matcher(regex).find()) {
      throw new UnsupportedExpression(
          "(?i) cannot be used with characters from U+1C00 upward. Write both cases, as in [Aa].");
    }
    if (regex.length() <= MAX_LENGTH && compileSteps(regex) > MAX_COMPILE_STEPS) {
      throw new UnsupportedExpression(
          "This regular expression takes too long to compile. Use fewer Unicode classes such as"
              + " \\pL, and fewer ranges under (?i).");
    }
    if (regex.length() > MAX_LENGTH
        || estimate(regex) > MAX_ESTIMATE
        || instructions(regex) > MAX_INSTRUCTIONS
        || isTooLargeOnceGuarded(regex)) {
      throw new UnsupportedExpression(
          "This regular expression is too large. Write + or * for counted repetitions, or test"
              + " against a list with in.");
    }
    return regex;
  }

  /** The written pattern may be small only because RE2/J has merged what differs. */
  private static boolean isTooLargeOnceGuarded(String regex) {
    return CapitalGuard.isNeeded(regex)
        && instructions(CapitalGuard.guarded(regex)) > MAX_GUARDED_INSTRUCTIONS;
  }

  static int instructions(String regex) {
    return compiled(regex).programSize();
  }

  /** The text that RE2/J is given for an accepted pattern. Its cost is that of the written one. */
  static String runnable(Formula.Matches matches) {
    String regex = UnicodeClasses.expanded(matches);
    return matches.guarded() ? CapitalGuard.guarded(regex) : regex;
  }

  public static Pattern compiled(Formula.Matches matches) {
    return COMPILED.asMap().computeIfAbsent(runnable(matches), Pattern::compile);
  }

  static Pattern compiled(String regex) {
    try {
      Pattern pattern = COMPILED.getIfPresent(regex);
      if (pattern == null) {
        pattern = Pattern.compile(regex);
        // A larger one is about to be refused.
        if (pattern.programSize() <= MAX_INSTRUCTIONS) {
          COMPILED.put(regex, pattern);
        }
      }
      return pattern;
    } catch (PatternSyntaxException bad) {
      throw new UnsupportedExpression(
          "This is not a regular expression in RE2's syntax: " + bad.getMessage());
    }
  }

  /**
   * What it costs to compile the expression, and to run it on a text of that many bytes. RE2/J may
   * run every instruction for every character. An expression that an earlier release accepted may
   * take too long to compile, and is then weighed without that.
   */
  static long steps(String regex, long textBytes) {
    long toCompile = compileSteps(regex);
    return toCompile > MAX_COMPILE_STEPS
        ? toCompile
        : toCompile + instructions(regex) * Math.max(1, textBytes / CompileBudget.BYTES_PER_STEP);
  }

  /**
   * An estimate from the text alone, in steps of about a microsecond. The size of the program does
   * not show this cost: 490 alternatives of {@code \pL} take a third of a second, and give three
   * instructions. Such a class has hundreds of ranges, which are sorted again at each merge with
   * another class, and (?i) folds the case of a range one character at a time.
   */
  static long compileSteps(String regex) {
    long classes = UNICODE_CLASS.matcher(regex).results().count();
    long steps = regex.length() + classes * (60 + 10 * (classes + count(regex, '|')));
    if (IGNORE_CASE.matcher(regex).find()) {
      boolean mayBeWide = regex.contains("\\x{") || regex.chars().anyMatch(unit -> unit > 0x7f);
      steps += count(regex, '-') * (mayBeWide ? 150 : 16);
    }
    return steps;
  }

  /** A pattern keeps its matchers' queues too, and a Unicode class has hundreds of ranges. */
  private static int bytesOf(String regex, Pattern pattern) {
    return Math.toIntExact(4_096 + 192L * pattern.programSize() + 64 * compileSteps(regex));
  }

  private static long count(String regex, char sought) {
    return regex.chars().filter(unit -> unit == sought).count();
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
