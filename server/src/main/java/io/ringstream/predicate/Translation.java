package io.ringstream.predicate;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import io.ringstream.api.Refusal;
import io.ringstream.predicate.Value.Known;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Turns one checked CEL expression into a formula, by evaluating all that needs no link. */
final class Translation {
  private final CelAbstractSyntaxTree tree;
  private final Constants constants;
  private final Budget budget = new Budget();
  private final Functions functions = new Functions(budget);

  Translation(CelAbstractSyntaxTree tree) {
    this.tree = tree;
    this.constants = new Constants(tree);
  }

  Formula formula(Instant now) {
    try {
      Formula formula = value(tree.getExpr(), Scope.ofLink(now)).formula();
      Budget.requireCheapToRun(formula);
      return formula;
    } catch (Objection objection) {
      throw refusal(tree.getExpr(), objection);
    }
  }

  private Value value(CelExpr expression, Scope scope) {
    try {
      return budget.admit(translate(expression, scope));
    } catch (Objection objection) {
      throw refusal(expression, objection);
    }
  }

  private Refusal refusal(CelExpr expression, Objection objection) {
    return PredicateCompiler.refusal(objection.reason(), tree, expression);
  }

  private Value translate(CelExpr expression, Scope scope) {
    return switch (expression.getKind()) {
      case CONSTANT -> new Known(Constants.literal(expression.constant()));
      case IDENT -> variable(expression, scope);
      case LIST -> Value.list(values(expression.list().elements(), scope));
      case MAP -> map(expression.map(), scope);
      case SELECT -> constant(expression, List.of(value(expression.select().operand(), scope)));
      case CALL -> call(expression, scope);
      case COMPREHENSION -> loop(expression.comprehension(), scope);
      case STRUCT, NOT_SET ->
          throw new Objection("Messages are not supported. Use timestamp(...) or duration(...).");
    };
  }

  private List<Value> values(List<CelExpr> expressions, Scope scope) {
    return expressions.stream().map(each -> value(each, scope)).toList();
  }

  private Value variable(CelExpr expression, Scope scope) {
    Value value = scope.variables().get(expression.ident().name());
    return value != null ? value : constant(expression, List.of());
  }

  private Value constant(CelExpr expression, List<Value> operands) {
    return new Known(constants.evaluate(expression, operands));
  }

  private Value map(CelExpr.CelMap map, Scope scope) {
    var entries = new LinkedHashMap<Object, Object>();
    for (CelExpr.CelMap.Entry entry : map.entries()) {
      Object key = value(entry.key(), scope).constant();
      if (entries.put(key, value(entry.value(), scope).constant()) != null) {
        throw new Objection("This map has the key " + key + " twice.");
      }
    }
    return new Known(entries);
  }

  private Value loop(CelExpr.CelComprehension comprehension, Scope scope) {
    var loop = new Loop(comprehension, this::value);
    return value(comprehension.iterRange(), scope).eachArm(range -> loop.over(range, scope));
  }

  private Value call(CelExpr expression, Scope scope) {
    CelExpr.CelCall call = expression.call();
    List<CelExpr> operands = Stream.concat(call.target().stream(), call.args().stream()).toList();
    return switch (call.function()) {
      case "_&&_" -> Value.of(Logic.and(formulasUntil(Logic.FALSE, operands, scope)));
      case "_||_" -> Value.of(Logic.or(formulasUntil(Logic.TRUE, operands, scope)));
      case "_?_:_" -> ternary(operands, scope);
      default -> applyToArms(expression, values(operands, scope), scope);
    };
  }

  /** Stops at the constant that decides the outcome, since CEL would not fail on what follows. */
  private List<Formula> formulasUntil(Formula decisive, List<CelExpr> operands, Scope scope) {
    var formulas = new ArrayList<Formula>();
    for (int i = 0; i < operands.size() && !formulas.contains(decisive); i++) {
      formulas.add(value(operands.get(i), scope).formula());
    }
    return formulas;
  }

  private Value ternary(List<CelExpr> operands, Scope scope) {
    Formula condition = value(operands.get(0), scope).formula();
    if (condition instanceof Formula.Constant constant) {
      return value(operands.get(constant.value() ? 1 : 2), scope);
    }
    return Value.choice(condition, value(operands.get(1), scope), value(operands.get(2), scope));
  }

  private Value applyToArms(CelExpr call, List<Value> arguments, Scope scope) {
    Value last = arguments.getLast();
    return arguments
        .getFirst()
        .eachArm(
            left ->
                arguments.size() == 1
                    ? budget.admit(apply(call, List.of(left), scope))
                    : last.eachArm(
                        right -> budget.admit(apply(call, List.of(left, right), scope))));
  }

  private Value apply(CelExpr call, List<Value> arguments, Scope scope) {
    String function = call.call().function();
    if (function.equals("matches")) {
      long instructions = Regexes.instructions(Regexes.checked(arguments.getLast()));
      int chars = arguments.getFirst() instanceof Known(String text) ? text.length() : 0;
      budget.spend(instructions * (1 + chars));
    }
    if (arguments.stream().allMatch(Known.class::isInstance)) {
      return constant(call, arguments);
    }
    List<String> overloads = tree.getReferenceOrThrow(call.id()).overloadIds();
    return functions.apply(
        function, overloads.size() == 1 ? overloads.getFirst() : "", arguments, scope);
  }
}
