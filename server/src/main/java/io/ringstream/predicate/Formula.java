package io.ringstream.predicate;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A checked predicate as plain data, with {@code now} and every other constant worked out. It is
 * true or false of every link, and cannot fail.
 *
 * <p>Formulas are stored for good. The names and meanings of these records, and of those in {@link
 * StringExpr} and {@link IntExpr}, may be added to but never changed.
 */
public sealed interface Formula extends FormulaNode {
  record Constant(boolean value) implements Formula {}

  record Not(Formula operand) implements Formula {}

  record And(List<Formula> operands) implements Formula {}

  record Or(List<Formula> operands) implements Formula {}

  record Xor(Formula left, Formula right) implements Formula {}

  record Choice(Formula condition, Formula then, Formula otherwise) implements Formula {}

  /** The link's time is less than {@code millis}. */
  record Before(long millis) implements Formula {}

  /** The link was received before {@code millis}. */
  record ReceivedBefore(long millis) implements Formula {}

  /** The link's arrival minus its time, which may be negative, is less than {@code millis}. */
  record DelayBelow(long millis) implements Formula {}

  record Related(StringExpr left, Relation relation, StringExpr right) implements Formula {}

  record OneOf(StringExpr text, List<String> words) implements Formula {}

  /**
   * Some part of {@code text} matches an RE2 expression.
   *
   * @param classes the characters of its Unicode classes, by name, or under (?i) by their place.
   *     Any other has those of RE2/J 1.8.
   * @param guarded it runs in a form in which RE2/J 1.8 does not take W and [Ww] for the same
   */
  record Matches(
      StringExpr text,
      String regex,
      Map<String, List<Integer>> classes,
      @JsonProperty("separated") boolean guarded)
      implements Formula {
    public Matches {
      classes = Objects.requireNonNullElse(classes, Map.of());
    }

    public Matches(StringExpr text, String regex) {
      this(text, regex, Map.of(), false);
    }
  }

  record Less(IntExpr left, IntExpr right) implements Formula {}

  record Equal(IntExpr left, IntExpr right) implements Formula {}

  enum Relation {
    EQUALS,
    /** A stored name that the compiler no longer writes. The package {@code migration} reads it. */
    PRECEDES,
    /** By code points, as CEL orders strings. */
    SORTS_BEFORE,
    STARTS_WITH,
    ENDS_WITH,
    CONTAINS
  }
}
