package io.ringstream.predicate;

import io.ringstream.predicate.Formula.Relation;
import io.ringstream.predicate.Value.Known;
import io.ringstream.predicate.Value.Monotone;
import java.util.List;

/** Equality and order of values other than lists. */
final class Comparisons {
  private Comparisons() {}

  static Formula less(Value left, Value right) {
    if (TimeLine.describes(left)) {
      TimeLine difference = TimeLine.of(left).minus(TimeLine.of(right));
      return difference.axis().threshold(millis -> difference.nanosAt(millis).signum() < 0);
    }
    if (left instanceof Monotone number && right instanceof Known(Long bound)) {
      return number.axis().threshold(millis -> number.atMillis().applyAsLong(millis) < bound);
    }
    if (left instanceof Known(Long bound) && right instanceof Monotone number) {
      return number.axis().threshold(millis -> bound < number.atMillis().applyAsLong(millis));
    }
    if (left.isText()) {
      return new Formula.Related(left.text(), Relation.PRECEDES, right.text());
    }
    if (left.isFormula()) {
      return Logic.and(List.of(Logic.not(left.formula()), right.formula()));
    }
    return new Formula.Less(left.quantity(), right.quantity());
  }

  static Formula equal(Value left, Value right) {
    if (TimeLine.describes(left) || left instanceof Monotone || right instanceof Monotone) {
      return Logic.and(List.of(Logic.not(less(left, right)), Logic.not(less(right, left))));
    }
    if (left.isText()) {
      return new Formula.Related(left.text(), Relation.EQUALS, right.text());
    }
    if (left.isFormula()) {
      return Logic.not(Logic.xor(left.formula(), right.formula()));
    }
    return new Formula.Equal(left.quantity(), right.quantity());
  }
}
