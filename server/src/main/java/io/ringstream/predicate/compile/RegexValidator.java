package io.ringstream.predicate.compile;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.StringExpr;
import io.ringstream.regex.CapitalGuard;
import io.ringstream.regex.CaseFolding;
import io.ringstream.regex.PatternCost;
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
          .weigher(PatternCost::bytesOf)
          .build();

  /** A counted repetition, and before it the end of a group or quotation if there is one. */
  private static final java.util.regex.Pattern REPETITION =
      java.util.regex.Pattern.compile("(\\)|\\\\E)?\\{(?:\\d+,)?(\\d+),?}");

  private RegexValidator() {}

  static String checked(SymbolicValue value) {
    if (!(value.text() instanceof StringExpr.Literal(String regex))) {
      throw new UnsupportedExpression(
          "A regular expression must be a constant. To compare one field with another, use"
              + " contains, startsWith or endsWith.");
    }
    if (CaseFolding.meetsHighCharacter(regex)) {
      throw new UnsupportedExpression(
          "(?i) cannot be used with characters from U+1C00 upward. Write both cases, as in [Aa].");
    }
    if (regex.length() <= MAX_LENGTH && PatternCost.compileSteps(regex) > MAX_COMPILE_STEPS) {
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
    long toCompile = PatternCost.compileSteps(regex);
    return toCompile > MAX_COMPILE_STEPS
        ? toCompile
        : toCompile + instructions(regex) * Math.max(1, textBytes / CompileBudget.BYTES_PER_STEP);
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
