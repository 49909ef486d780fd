package io.ringstream.predicate;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A whole number within a {@link Formula}. */
public sealed interface IntExpr extends FormulaNode {
  record Whole(long value) implements IntExpr {}

  /** The length of {@code text}, in code points. */
  record Length(StringExpr text) implements IntExpr {}

  /** How many of {@code formulas} are true. */
  record Count(List<Formula> formulas) implements IntExpr {}

  /**
   * How many of the link's tags, each in turn as {@link StringExpr.Tag}, make {@code where} true.
   */
  record TagCount(int variable, Formula where) implements IntExpr {}

  /**
   * A part of the link's time, as read in a {@link java.time.ZoneId}.
   *
   * @param offsets null if the zone's offset never changes, or a cut keeps the rules for its holds
   */
  record TimePart(Part part, String zone, @Nullable ZoneOffsets offsets) implements IntExpr {}

  /** A part of the time at which the link was received, as read in a time zone. */
  record ReceivedPart(Part part, String zone, @Nullable ZoneOffsets offsets) implements IntExpr {}

  /** An arithmetic operation. The compiler has shown that it cannot overflow. */
  record Arithmetic(IntExpr left, Operator operator, IntExpr right) implements IntExpr {}

  enum Operator {
    PLUS,
    MINUS,
    TIMES
  }

  /** As in CEL, all but the year and the date count from 0, and a week begins on Sunday. */
  enum Part {
    YEAR,
    MONTH,
    DAY_OF_YEAR,
    DAY_OF_MONTH,
    DATE,
    DAY_OF_WEEK,
    HOUR,
    MINUTE,
    SECOND,
    MILLISECOND
  }
}
