package io.ringstream.predicate.compile;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import io.ringstream.api.Refusal;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.StringExpr;
import io.ringstream.predicate.compile.SymbolicValue.Known;
import io.ringstream.regex.PatternCost;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Turns one checked CEL expression into a formula, by evaluating all that needs no link. */
final class CelTranslator {
  private final CelAbstractSyntaxTree tree;
  private final ConstantFolder constants;
  private final boolean leavesNowOpen;
  private final CompileBudget budget = new CompileBudget();
  private final FunctionTranslator functions = new FunctionTranslator(budget);

  /** With {@code leavesNowOpen}, a condition on {@code now} alone decides nothing. */
  CelTranslator(CelAbstractSyntaxTree tree, boolean leavesNowOpen) {
    this.leavesNowOpen = leavesNowOpen;
    this.tree = tree;
    this.constants = new ConstantFolder(tree);
  }

  Formula formula(Instant now) {
    try {
      Formula formula = value(tree.getExpr(), VariableScope.ofLink(now)).formula();
      CompileBudget.requireCheapToRun(formula);
      return formula;
    } catch (UnsupportedExpression unsupported) {
      throw refusal(tree.getExpr(), unsupported);
    }
  }

  private SymbolicValue value(CelExpr expression, VariableScope bindings) {
    try {
      SymbolicValue value = budget.admit(translate(expression, bindings));
      return leavesNowOpen && value instanceof Known(Boolean _) && usesNow(expression)
          ? SymbolicValue.of(new Formula.Before(expression.id()))
          : value;
    } catch (UnsupportedExpression unsupported) {
      throw refusal(expression, unsupported);
    }
  }

  private static boolean usesNow(CelExpr expression) {
    return CelNavigableExpr.fromExpr(expression)
        .allNodes()
        .anyMatch(node -> node.expr().identOrDefault().name().equals("now"));
  }

  private Refusal refusal(CelExpr expression, UnsupportedExpression unsupported) {
    return PredicateCompiler.refusal(unsupported.reason(), tree, expression);
  }

  private SymbolicValue translate(CelExpr expression, VariableScope bindings) {
    return switch (expression.getKind()) {
      case CONSTANT -> new Known(ConstantFolder.literal(expression.constant()));
      case IDENT -> variable(expression, bindings);
      case LIST -> SymbolicValue.list(values(expression.list().elements(), bindings));
      case MAP -> map(expression.map(), bindings);
      case SELECT -> constant(expression, List.of(value(expression.select().operand(), bindings)));
      case CALL -> call(expression, bindings);
      case COMPREHENSION -> loop(expression.comprehension(), bindings);
      case STRUCT, NOT_SET ->
          throw new UnsupportedExpression(
              "Messages are not supported. Use timestamp(...) or duration(...).");
    };
  }

  private List<SymbolicValue> values(List<CelExpr> expressions, VariableScope bindings) {
    return expressions.stream().map(each -> value(each, bindings)).toList();
  }

  private SymbolicValue variable(CelExpr expression, VariableScope bindings) {
    SymbolicValue value = bindings.variables().get(expression.ident().name());
    return value != null ? value : constant(expression, List.of());
  }

  private SymbolicValue constant(CelExpr expression, List<SymbolicValue> operands) {
    return new Known(constants.evaluate(expression, operands));
  }

  private SymbolicValue map(CelExpr.CelMap map, VariableScope bindings) {
    var entries = new LinkedHashMap<Object, Object>();
    for (CelExpr.CelMap.Entry entry : map.entries()) {
      Object key = value(entry.key(), bindings).constant();
      if (entries.put(key, value(entry.value(), bindings).constant()) != null) {
        throw new UnsupportedExpression("This map has the key " + key + " twice.");
      }
    }
    return new Known(entries);
  }

  private SymbolicValue loop(CelExpr.CelComprehension comprehension, VariableScope bindings) {
    var loop = new MacroTranslator(comprehension, this::value);
    return value(comprehension.iterRange(), bindings).eachArm(range -> loop.over(range, bindings));
  }

  private SymbolicValue call(CelExpr expression, VariableScope bindings) {
    CelExpr.CelCall call = expression.call();
    List<CelExpr> operands = Stream.concat(call.target().stream(), call.args().stream()).toList();
    return switch (call.function()) {
      case "_&&_" ->
          SymbolicValue.of(
              BooleanSimplifier.and(formulasUntil(BooleanSimplifier.FALSE, operands, bindings)));
      case "_||_" ->
          SymbolicValue.of(
              BooleanSimplifier.or(formulasUntil(BooleanSimplifier.TRUE, operands, bindings)));
      case "_?_:_" -> ternary(operands, bindings);
      default -> applyToArms(expression, values(operands, bindings), bindings);
    };
  }

  /** Stops at the constant that decides the outcome, since CEL would not fail on what follows. */
  private List<Formula> formulasUntil(
      Formula decisive, List<CelExpr> operands, VariableScope bindings) {
    var formulas = new ArrayList<Formula>();
    for (int i = 0; i < operands.size() && !formulas.contains(decisive); i++) {
      formulas.add(value(operands.get(i), bindings).formula());
    }
    return formulas;
  }

  private SymbolicValue ternary(List<CelExpr> operands, VariableScope bindings) {
    Formula condition = value(operands.get(0), bindings).formula();
    if (condition instanceof Formula.Constant constant) {
      return value(operands.get(constant.value() ? 1 : 2), bindings);
    }
    return SymbolicValue.choice(
        condition, value(operands.get(1), bindings), value(operands.get(2), bindings));
  }

  private SymbolicValue applyToArms(
      CelExpr call, List<SymbolicValue> arguments, VariableScope bindings) {
    SymbolicValue last = arguments.getLast();
    return arguments
        .getFirst()
        .eachArm(
            left ->
                arguments.size() == 1
                    ? budget.admit(apply(call, List.of(left), bindings))
                    : last.eachArm(
                        right -> budget.admit(apply(call, List.of(left, right), bindings))));
  }

  private SymbolicValue apply(CelExpr call, List<SymbolicValue> arguments, VariableScope bindings) {
    String function = call.call().function();
    if (function.equals("matches")) {
      String regex = RegexValidator.checked(arguments.getLast());
      long instructions = RegexValidator.instructions(regex);
      int chars = arguments.getFirst() instanceof Known(String text) ? text.length() : 0;
      budget.spend(10 * PatternCost.compileSteps(regex) + instructions * (1 + chars));
      if (arguments.getFirst() instanceof Known text) {
        return constant(
            call,
            List.of(
                text,
                new Known(
                    RegexValidator.runnable(
                        FunctionTranslator.matches(new StringExpr.Literal(""), regex)))));
      }
    }
    if (arguments.stream().allMatch(Known.class::isInstance)) {
      return constant(call, arguments);
    }
    List<String> overloads = tree.getReferenceOrThrow(call.id()).overloadIds();
    return functions.apply(
        function, overloads.size() == 1 ? overloads.getFirst() : "", arguments, bindings);
  }
}
