package io.ringstream.predicate;

import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.CelComprehension;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * CEL's macros. A loop over the tags becomes a count of tags, and any other loop is unrolled. The
 * parser has already expanded each macro, so it is known here by its step:
 *
 * <pre>
 * exists       result || condition
 * all          result &amp;&amp; condition
 * exists_one   condition ? result + 1 : result
 * filter       condition ? result + [element] : result
 * map          result + [element]
 * </pre>
 */
final class Comprehension {
  private enum Macro {
    EXISTS,
    ALL,
    EXISTS_ONE,
    COLLECT
  }

  private static final Quantity ZERO = new Quantity.Whole(0);
  private static final Quantity ONE = new Quantity.Whole(1);

  private final String variable;
  private final CelExpr.CelCall step;
  private final Macro macro;
  private final BiFunction<CelExpr, Bindings, Value> translate;

  Comprehension(CelComprehension loop, BiFunction<CelExpr, Bindings, Value> translate) {
    this.variable = loop.iterVar();
    this.step = loop.loopStep().call();
    this.translate = translate;
    this.macro =
        switch (step.function()) {
          case "_||_" -> Macro.EXISTS;
          case "_&&_" -> Macro.ALL;
          default ->
              loop.accuInit().getKind() == CelExpr.ExprKind.Kind.LIST
                  ? Macro.COLLECT
                  : Macro.EXISTS_ONE;
        };
  }

  static Formula anyTag(int variable, Formula where) {
    return new Formula.Less(ZERO, new Quantity.TagCount(variable, where));
  }

  Value over(Value range, Bindings bindings) {
    return range instanceof Value.Tags ? overTags(bindings) : unrolled(range.elements(), bindings);
  }

  private Value overTags(Bindings bindings) {
    int tag = bindings.nextTagVariable();
    Bindings inner = bindings.withTag(variable);
    Formula where = condition(inner);
    return switch (macro) {
      case EXISTS -> Value.of(anyTag(tag, where));
      case ALL -> Value.of(Logic.not(anyTag(tag, Logic.not(where))));
      case EXISTS_ONE -> Value.of(new Formula.Equal(new Quantity.TagCount(tag, where), ONE));
      case COLLECT -> {
        // Only the size is kept, but an element that could fail must still be refused.
        element(inner);
        yield new Value.Filtered(new Quantity.TagCount(tag, where));
      }
    };
  }

  private Value unrolled(List<Value> range, Bindings bindings) {
    var conditions = new ArrayList<Formula>();
    var collected = new ArrayList<Value>();
    for (Value each : range) {
      Bindings inner = bindings.with(variable, each);
      Formula condition = condition(inner);
      conditions.add(condition);
      if (macro == Macro.COLLECT && !condition.equals(Logic.FALSE)) {
        collected.add(element(inner));
      }
    }
    boolean constant = conditions.stream().allMatch(Formula.Constant.class::isInstance);
    var count = new Quantity.Count(List.copyOf(conditions));
    return switch (macro) {
      case EXISTS -> Value.of(Logic.or(conditions));
      case ALL -> Value.of(Logic.and(conditions));
      case EXISTS_ONE ->
          constant
              ? new Value.Known(conditions.stream().filter(Logic.TRUE::equals).count() == 1)
              : Value.of(new Formula.Equal(count, ONE));
      case COLLECT -> constant ? Value.list(collected) : new Value.Filtered(count);
    };
  }

  private Formula condition(Bindings inner) {
    return switch (step.function()) {
      case "_+_" -> Logic.TRUE;
      case "_?_:_" -> translate.apply(step.args().getFirst(), inner).formula();
      default -> translate.apply(step.args().getLast(), inner).formula();
    };
  }

  private Value element(Bindings inner) {
    CelExpr.CelCall append = step.function().equals("_+_") ? step : step.args().get(1).call();
    return translate.apply(append.args().getLast().list().elements().getFirst(), inner);
  }
}
