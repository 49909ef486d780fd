package io.ringstream.predicate.compile;

import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.CelComprehension;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.IntExpr;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Translates CEL's macros. A loop over the tags becomes a count of tags, and any other loop is
 * unrolled. The parser has already expanded each macro, so it is known here by its step:
 *
 * <pre>
 * exists       result || condition
 * all          result &amp;&amp; condition
 * exists_one   condition ? result + 1 : result
 * filter       condition ? result + [element] : result
 * map          result + [element]
 * </pre>
 */
final class MacroTranslator {
  private enum Macro {
    EXISTS,
    ALL,
    EXISTS_ONE,
    COLLECT
  }

  private static final IntExpr ZERO = new IntExpr.Whole(0);
  private static final IntExpr ONE = new IntExpr.Whole(1);

  private final String variable;
  private final CelExpr.CelCall step;
  private final Macro macro;
  private final BiFunction<CelExpr, VariableScope, SymbolicValue> translate;

  MacroTranslator(
      CelComprehension loop, BiFunction<CelExpr, VariableScope, SymbolicValue> translate) {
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
    return new Formula.Less(ZERO, new IntExpr.TagCount(variable, where));
  }

  SymbolicValue over(SymbolicValue range, VariableScope bindings) {
    return range instanceof SymbolicValue.Tags
        ? overTags(bindings)
        : unrolled(range.elements(), bindings);
  }

  private SymbolicValue overTags(VariableScope bindings) {
    int tag = bindings.nextTagVariable();
    VariableScope inner = bindings.withTag(variable);
    Formula where = condition(inner);
    return switch (macro) {
      case EXISTS -> SymbolicValue.of(anyTag(tag, where));
      case ALL ->
          SymbolicValue.of(BooleanSimplifier.not(anyTag(tag, BooleanSimplifier.not(where))));
      case EXISTS_ONE -> SymbolicValue.of(new Formula.Equal(new IntExpr.TagCount(tag, where), ONE));
      case COLLECT -> {
        // Only the size is kept, but an element that could fail must still be refused.
        element(inner);
        yield new SymbolicValue.Filtered(new IntExpr.TagCount(tag, where));
      }
    };
  }

  private SymbolicValue unrolled(List<SymbolicValue> range, VariableScope bindings) {
    var conditions = new ArrayList<Formula>();
    var collected = new ArrayList<SymbolicValue>();
    for (SymbolicValue each : range) {
      VariableScope inner = bindings.with(variable, each);
      Formula condition = condition(inner);
      conditions.add(condition);
      if (macro == Macro.COLLECT && !condition.equals(BooleanSimplifier.FALSE)) {
        collected.add(element(inner));
      }
    }
    boolean constant = conditions.stream().allMatch(Formula.Constant.class::isInstance);
    var count = new IntExpr.Count(List.copyOf(conditions));
    return switch (macro) {
      case EXISTS -> SymbolicValue.of(BooleanSimplifier.or(conditions));
      case ALL -> SymbolicValue.of(BooleanSimplifier.and(conditions));
      case EXISTS_ONE ->
          constant
              ? new SymbolicValue.Known(
                  conditions.stream().filter(BooleanSimplifier.TRUE::equals).count() == 1)
              : SymbolicValue.of(new Formula.Equal(count, ONE));
      case COLLECT -> constant ? SymbolicValue.list(collected) : new SymbolicValue.Filtered(count);
    };
  }

  private Formula condition(VariableScope inner) {
    return switch (step.function()) {
      case "_+_" -> BooleanSimplifier.TRUE;
      case "_?_:_" -> translate.apply(step.args().getFirst(), inner).formula();
      default -> translate.apply(step.args().getLast(), inner).formula();
    };
  }

  private SymbolicValue element(VariableScope inner) {
    CelExpr.CelCall append = step.function().equals("_+_") ? step : step.args().get(1).call();
    return translate.apply(append.args().getLast().list().elements().getFirst(), inner);
  }
}
