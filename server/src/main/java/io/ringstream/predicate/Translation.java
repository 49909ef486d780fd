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
      Formula formula = value(tree.getExpr(), Bindings.ofLink(now)).formula();
      Budget.requireCheapToRun(formula);
      return formula;
    } catch (Objection objection) {
      throw refusal(tree.getExpr(), objection);
    }
  }

  private Value value(CelExpr expression, Bindings bindings) {
    try {
      return budget.admit(translate(expression, bindings));
    } catch (Objection objection) {
      throw refusal(expression, objection);
    }
  }

  private Refusal refusal(CelExpr expression, Objection objection) {
    return PredicateCompiler.refusal(objection.reason(), tree, expression);
  }

  private Value translate(CelExpr expression, Bindings bindings) {
    return switch (expression.getKind()) {
      case CONSTANT -> new Known(Constants.literal(expression.constant()));
      case IDENT -> variable(expression, bindings);
      case LIST -> Value.list(values(expression.list().elements(), bindings));
      case MAP -> map(expression.map(), bindings);
      case SELECT -> constant(expression, List.of(value(expression.select().operand(), bindings)));
      case CALL -> call(expression, bindings);
      case COMPREHENSION -> loop(expression.comprehension(), bindings);
      case STRUCT, NOT_SET ->
          throw new Objection("Messages are not supported. Use timestamp(...) or duration(...).");
    };
  }

  private List<Value> values(List<CelExpr> expressions, Bindings bindings) {
    return expressions.stream().map(each -> value(each, bindings)).toList();
  }

  private Value variable(CelExpr expression, Bindings bindings) {
    Value value = bindings.variables().get(expression.ident().name());
    return value != null ? value : constant(expression, List.of());
  }

  private Value constant(CelExpr expression, List<Value> operands) {
    return new Known(constants.evaluate(expression, operands));
  }

  private Value map(CelExpr.CelMap map, Bindings bindings) {
    var entries = new LinkedHashMap<Object, Object>();
    for (CelExpr.CelMap.Entry entry : map.entries()) {
      Object key = value(entry.key(), bindings).constant();
      if (entries.put(key, value(entry.value(), bindings).constant()) != null) {
        throw new Objection("This map has the key " + key + " twice.");
      }
    }
    return new Known(entries);
  }

  private Value loop(CelExpr.CelComprehension comprehension, Bindings bindings) {
    var loop = new Comprehension(comprehension, this::value);
    return value(comprehension.iterRange(), bindings).eachArm(range -> loop.over(range, bindings));
  }

  private Value call(CelExpr expression, Bindings bindings) {
    CelExpr.CelCall call = expression.call();
    List<CelExpr> operands = Stream.concat(call.target().stream(), call.args().stream()).toList();
    return switch (call.function()) {
      case "_&&_" -> Value.of(Logic.and(formulasUntil(Logic.FALSE, operands, bindings)));
      case "_||_" -> Value.of(Logic.or(formulasUntil(Logic.TRUE, operands, bindings)));
      case "_?_:_" -> ternary(operands, bindings);
      default -> applyToArms(expression, values(operands, bindings), bindings);
    };
  }

  /** Stops at the constant that decides the outcome, since CEL would not fail on what follows. */
  private List<Formula> formulasUntil(Formula decisive, List<CelExpr> operands, Bindings bindings) {
    var formulas = new ArrayList<Formula>();
    for (int i = 0; i < operands.size() && !formulas.contains(decisive); i++) {
      formulas.add(value(operands.get(i), bindings).formula());
    }
    return formulas;
  }

  private Value ternary(List<CelExpr> operands, Bindings bindings) {
    Formula condition = value(operands.get(0), bindings).formula();
    if (condition instanceof Formula.Constant constant) {
      return value(operands.get(constant.value() ? 1 : 2), bindings);
    }
    return Value.choice(
        condition, value(operands.get(1), bindings), value(operands.get(2), bindings));
  }

  private Value applyToArms(CelExpr call, List<Value> arguments, Bindings bindings) {
    Value last = arguments.getLast();
    return arguments
        .getFirst()
        .eachArm(
            left ->
                arguments.size() == 1
                    ? budget.admit(apply(call, List.of(left), bindings))
                    : last.eachArm(
                        right -> budget.admit(apply(call, List.of(left, right), bindings))));
  }

  private Value apply(CelExpr call, List<Value> arguments, Bindings bindings) {
    String function = call.call().function();
    if (function.equals("matches")) {
      String regex = Regexes.checked(arguments.getLast());
      long instructions = Regexes.instructions(regex);
      int chars = arguments.getFirst() instanceof Known(String text) ? text.length() : 0;
      budget.spend(10 * Regexes.compileSteps(regex) + instructions * (1 + chars));
    }
    if (arguments.stream().allMatch(Known.class::isInstance)) {
      return constant(call, arguments);
    }
    List<String> overloads = tree.getReferenceOrThrow(call.id()).overloadIds();
    return functions.apply(
        function, overloads.size() == 1 ? overloads.getFirst() : "", arguments, bindings);
  }
}
