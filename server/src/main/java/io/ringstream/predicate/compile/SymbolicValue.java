package io.ringstream.predicate.compile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.predicate.Formula;
import io.ringstream.predicate.FormulaNode;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.StringExpr;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** What the compiler knows of a subexpression's value before it has seen any link. */
sealed interface SymbolicValue {
  /** A constant, as dev.cel represents it. */
  record Known(Object constant) implements SymbolicValue {}

  /** A Boolean, string or integer that depends on the link. */
  record Varying(FormulaNode term) implements SymbolicValue {}

  /** A timestamp or duration that depends on the link's time or arrival. */
  record Timed(LinearTime line) implements SymbolicValue {}

  /** An integer that only rises, or only falls, with the milliseconds along one axis. */
  record Monotone(TimeAxis axis, LongUnaryOperator atMillis) implements SymbolicValue {}

  /** The link's tags. */
  record Tags() implements SymbolicValue {}

  /** A list of a known length, not all constant. */
  record Items(List<SymbolicValue> values) implements SymbolicValue {}

  /** A filtered list. An expression can use only its length. */
  record Filtered(IntExpr size) implements SymbolicValue {}

  /**
   * A ternary that is not Boolean. Whatever is done to it is done to both arms, until a Boolean
   * results, so formulas need only the one kind of choice.
   */
  record Branch(Formula condition, SymbolicValue then, SymbolicValue otherwise)
      implements SymbolicValue {}

  static SymbolicValue of(FormulaNode term) {
    return term instanceof Formula.Constant known ? new Known(known.value()) : new Varying(term);
  }

  static SymbolicValue list(List<SymbolicValue> values) {
    return values.stream().allMatch(Known.class::isInstance)
        ? new Known(values.stream().map(SymbolicValue::constant).toList())
        : new Items(values);
  }

  static SymbolicValue choice(Formula condition, SymbolicValue then, SymbolicValue otherwise) {
    return then.isFormula() && otherwise.isFormula()
        ? of(new Formula.Choice(condition, then.formula(), otherwise.formula()))
        : new Branch(condition, then, otherwise);
  }

  /** Applies {@code operation} to this, or to each arm if this is a branch. */
  default SymbolicValue eachArm(Function<SymbolicValue, SymbolicValue> operation) {
    return this instanceof Branch(Formula condition, SymbolicValue then, SymbolicValue otherwise)
        ? choice(condition, then.eachArm(operation), otherwise.eachArm(operation))
        : operation.apply(this);
  }

  default boolean isFormula() {
    return this instanceof Known(Boolean _) || this instanceof Varying(Formula _);
  }

  default boolean isText() {
    return this instanceof Known(String _) || this instanceof Varying(StringExpr _);
  }

  default boolean isList() {
    return this instanceof Known(List<?> _) || this instanceof Items;
  }

  default Object constant() {
    if (this instanceof Known(Object constant)) {
      return constant;
    }
    throw new UnsupportedExpression("This must be a constant, and cannot depend on the link.");
  }

  default Formula formula() {
    return switch (this) {
      case Known(Boolean truth) -> new Formula.Constant(truth);
      case Varying(Formula formula) -> formula;
      default ->
          throw new UnsupportedExpression("This must be true or false. Compare it with something.");
    };
  }

  default StringExpr text() {
    return switch (this) {
      case Known(String text) when UTF_8.newEncoder().canEncode(text) ->
          new StringExpr.Literal(text);
      case Varying(StringExpr text) -> text;
      default ->
          throw new UnsupportedExpression("This needs a string of whole Unicode characters.");
    };
  }

  default IntExpr quantity() {
    return switch (this) {
      case Known(Long number) -> new IntExpr.Whole(number);
      case Varying(IntExpr quantity) -> quantity;
      case Monotone _ ->
          throw new UnsupportedExpression(
              "This number can only be compared with a constant. Reckon with timestamps and"
                  + " durations instead, as in now - time > duration(\"24h\").");
      default ->
          throw new UnsupportedExpression(
              "This is not supported on values of these types. Use strings with strings and"
                  + " integers with integers; for lists, use in, exists or all.");
    };
  }

  /** Returns the elements of a list of known length. */
  default List<SymbolicValue> listElements() {
    if (this instanceof Known(Map<?, ?> _)) {
      throw new UnsupportedExpression("This needs a list, and not a map.");
    }
    return elements();
  }

  /** Returns the elements of a list of known length, or the keys of a map. */
  default List<SymbolicValue> elements() {
    return switch (this) {
      case Items(List<SymbolicValue> values) -> values;
      case Known(List<?> list) -> list.stream().<SymbolicValue>map(Known::new).toList();
      case Known(Map<?, ?> map) -> map.keySet().stream().<SymbolicValue>map(Known::new).toList();
      default ->
          throw new UnsupportedExpression(
              "This is not supported on this list. Use exists or all on tags themselves, as in"
                  + " tags.exists(t, t.startsWith(\"incident-\")).");
    };
  }
}
