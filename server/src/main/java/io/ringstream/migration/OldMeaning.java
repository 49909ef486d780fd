package io.ringstream.migration;

import io.ringstream.predicate.Formula;
import io.ringstream.predicate.FormulaNode;
import io.ringstream.predicate.FormulaRewriter;
import io.ringstream.predicate.FormulaTree;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.StringExpr;
import io.ringstream.predicate.ZoneOffsets;
import io.ringstream.predicate.ZonePinner;
import io.ringstream.predicate.compile.PredicateCompiler;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * How the formulas of 0.1 and 0.2.0 differ from those that the same text gives today. They ordered
 * strings by UTF-16 units, ran patterns with RE2/J's old Unicode tables and its confusion of {@code
 * W} with {@code [Ww]}, and took the rules of time zones from each node's Java.
 */
final class OldMeaning {
  /** The two orders of strings differ only between two such characters. */
  private static final String HIGH_CHARACTER = "[\\x{e000}-\\x{10ffff}]";

  private OldMeaning() {}

  /** The formula with today's meaning, and with those rules for the zones that it only names. */
  static Formula restated(Formula stored, Map<String, ZoneOffsets> zones) {
    return rewrite(ZonePinner.pin(stored, zones), OldMeaning::todaysTerm);
  }

  /** What 0.2.0 compiled from the text that gives this formula today. */
  static Formula asBefore(Formula todays) {
    return rewrite(
        todays,
        term ->
            switch (term) {
              case Formula.Matches matches -> new Formula.Matches(matches.text(), matches.regex());
              case Formula.Related related
                  when related.relation() == Formula.Relation.SORTS_BEFORE ->
                  new Formula.Related(related.left(), Formula.Relation.PRECEDES, related.right());
              default -> term;
            });
  }

  /** Whether some link could match that stored formula under only one of the two meanings. */
  static boolean couldDiffer(Formula stored) {
    return differences(stored).findAny().isPresent();
  }

  /** One of these formulas is true of every link for which the two meanings differ. */
  static Stream<Formula> differences(FormulaNode stored) {
    return switch (stored) {
      case Formula.Matches matches when patternCouldDiffer(matches) ->
          Stream.of(new Formula.Xor(matches, todaysTerm(matches)));
      case Formula.Related related when orderCouldDiffer(related) ->
          Stream.of(
              new Formula.And(
                  List.of(
                      new Formula.Matches(related.left(), HIGH_CHARACTER),
                      new Formula.Matches(related.right(), HIGH_CHARACTER))));
      case IntExpr.TagCount count ->
          differences(count.where())
              .map(
                  ofTag ->
                      new Formula.Less(
                          new IntExpr.Whole(0), new IntExpr.TagCount(count.variable(), ofTag)));
      default -> FormulaTree.of(stored).stream().flatMap(OldMeaning::differences);
    };
  }

  /** Whether the term compares two strings that UTF-16 could put in another order. */
  static boolean orderCouldDiffer(FormulaNode term) {
    if (term instanceof Formula.Related related) {
      return related.relation() == Formula.Relation.PRECEDES
          && Stream.of(related.left(), related.right())
              .allMatch(
                  side ->
                      !(side instanceof StringExpr.Literal(String text)) || hasHighCharacter(text));
    }
    return FormulaTree.of(term).stream().anyMatch(OldMeaning::orderCouldDiffer);
  }

  static boolean hasHighCharacter(String text) {
    return text.chars().anyMatch(unit -> unit >= Character.MIN_SURROGATE);
  }

  static Formula rewrite(Formula formula, UnaryOperator<Formula> terms) {
    return new FormulaRewriter(terms, UnaryOperator.identity()).rewrite(formula);
  }

  /** RE2/J confuses the two cases only among alternatives. */
  private static boolean patternCouldDiffer(Formula.Matches stored) {
    Formula.Matches todays = PredicateCompiler.matches(stored.text(), stored.regex());
    return !todays.classes().keySet().equals(stored.classes().keySet())
        || (todays.guarded() != stored.guarded() && stored.regex().contains("|"));
  }

  private static Formula todaysTerm(Formula term) {
    return switch (term) {
      case Formula.Matches matches when patternCouldDiffer(matches) ->
          PredicateCompiler.matches(matches.text(), matches.regex());
      case Formula.Related related when orderCouldDiffer(related) ->
          new Formula.Related(related.left(), Formula.Relation.SORTS_BEFORE, related.right());
      default -> term;
    };
  }
}
