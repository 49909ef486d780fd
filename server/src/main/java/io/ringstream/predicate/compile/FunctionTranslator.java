package io.ringstream.predicate.compile;

import io.ringstream.predicate.Formula;
import io.ringstream.predicate.Formula.Relation;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.IntExpr.Operator;
import io.ringstream.predicate.StringExpr;
import io.ringstream.predicate.compile.SymbolicValue.Known;
import io.ringstream.predicate.compile.SymbolicValue.Tags;
import io.ringstream.predicate.compile.SymbolicValue.Timed;
import io.ringstream.regex.CapitalGuard;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Translates CEL's operators and functions, where some argument depends on the link. */
final class FunctionTranslator {
  private static final IntExpr TAG_COUNT = new IntExpr.TagCount(0, BooleanSimplifier.TRUE);

  /** Above any length, count or part of a time that a formula of the allowed size can yield. */
  private static final double MAX_MEASURE = 1 << 24;

  private final CompileBudget budget;

  FunctionTranslator(CompileBudget budget) {
    this.budget = budget;
  }

  /** A method's receiver is its first argument. No argument is a branch. */
  SymbolicValue apply(
      String function, String overload, List<SymbolicValue> arguments, VariableScope bindings) {
    SymbolicValue left = arguments.getFirst();
    SymbolicValue right = arguments.getLast();
    return switch (function) {
      case "!_" -> SymbolicValue.of(BooleanSimplifier.not(left.formula()));
      case "_==_" -> SymbolicValue.of(equal(left, right));
      case "_!=_" -> SymbolicValue.of(BooleanSimplifier.not(equal(left, right)));
      case "_<_" -> SymbolicValue.of(ComparisonTranslator.less(left, right));
      case "_>_" -> SymbolicValue.of(ComparisonTranslator.less(right, left));
      case "_<=_" ->
          SymbolicValue.of(BooleanSimplifier.not(ComparisonTranslator.less(right, left)));
      case "_>=_" ->
          SymbolicValue.of(BooleanSimplifier.not(ComparisonTranslator.less(left, right)));
      case "@in" -> SymbolicValue.of(in(left, right, bindings));
      case "startsWith" -> related(left, Relation.STARTS_WITH, right);
      case "endsWith" -> related(left, Relation.ENDS_WITH, right);
      case "contains" -> related(left, Relation.CONTAINS, right);
      case "matches" -> SymbolicValue.of(matches(left.text(), RegexValidator.checked(right)));
      case "size" -> size(left);
      case "_+_" -> plus(left, right);
      case "_-_" -> minus(left, right);
      case "-_" -> arithmetic(new Known(0L), Operator.MINUS, left);
      case "_*_" -> arithmetic(left, Operator.TIMES, right);
      default -> {
        if (left instanceof Timed) {
          yield TimeFunctionTranslator.apply(function, overload, arguments);
        }
        throw new UnsupportedExpression(advice(function));
      }
    };
  }

  static Formula.Matches matches(StringExpr text, String regex) {
    return new Formula.Matches(text, regex, UnicodeClasses.in(regex), CapitalGuard.isNeeded(regex));
  }

  private static String advice(String function) {
    return switch (function) {
      case "_/_", "_%_" -> "Division can fail while running. Multiply the other side instead.";
      case "_[_]" ->
          "Indexing can fail while running. Write \"x\" in tags, tags.exists(t, ...) or"
              + " sensor == \"x\" ? ... : ... instead.";
      case "int", "uint", "double", "bool", "timestamp", "duration" ->
          "Converting a link's fields can fail while running. Compare them as they are, or use"
              + " matches.";
      default -> function + " is supported on constants only. Test the link's fields as they are.";
    };
  }

  private static SymbolicValue related(SymbolicValue left, Relation relation, SymbolicValue right) {
    return SymbolicValue.of(new Formula.Related(left.text(), relation, right.text()));
  }

  private Formula equal(SymbolicValue left, SymbolicValue right) {
    return left.eachArm(l -> right.eachArm(r -> budget.admit(SymbolicValue.of(equalArms(l, r)))))
        .formula();
  }

  private Formula equalArms(SymbolicValue left, SymbolicValue right) {
    if (left instanceof Tags) {
      return right instanceof Tags ? BooleanSimplifier.TRUE : tagsEqual(right.listElements());
    }
    if (right instanceof Tags) {
      return tagsEqual(left.listElements());
    }
    if (left.isList() && right.isList()) {
      return listsEqual(left.elements(), right.elements());
    }
    return ComparisonTranslator.equal(left, right);
  }

  private Formula listsEqual(List<SymbolicValue> left, List<SymbolicValue> right) {
    if (left.size() != right.size()) {
      return BooleanSimplifier.FALSE;
    }
    var conditions = new ArrayList<Formula>();
    for (int i = 0; i < left.size(); i++) {
      conditions.add(equal(left.get(i), right.get(i)));
    }
    return BooleanSimplifier.and(conditions);
  }

  private Formula tagsEqual(List<SymbolicValue> list) {
    var conditions = new ArrayList<Formula>();
    conditions.add(new Formula.Equal(TAG_COUNT, new IntExpr.Whole(list.size())));
    for (int i = 0; i < list.size(); i++) {
      conditions.add(equal(SymbolicValue.of(new StringExpr.TagAt(i)), list.get(i)));
    }
    return BooleanSimplifier.and(conditions);
  }

  private Formula in(SymbolicValue sought, SymbolicValue list, VariableScope bindings) {
    if (list instanceof Tags) {
      int variable = bindings.nextTagVariable();
      return MacroTranslator.anyTag(
          variable, equal(SymbolicValue.of(new StringExpr.Tag(variable)), sought));
    }
    var words = new ArrayList<String>();
    var alternatives = new ArrayList<Formula>();
    for (SymbolicValue element : list.elements()) {
      if (sought.isText()
          && element.isText()
          && element.text() instanceof StringExpr.Literal word) {
        words.add(word.value());
      } else {
        alternatives.add(equal(sought, element));
      }
    }
    if (!words.isEmpty()) {
      alternatives.addFirst(new Formula.OneOf(sought.text(), List.copyOf(words)));
    }
    return BooleanSimplifier.or(alternatives);
  }

  private static SymbolicValue size(SymbolicValue value) {
    return switch (value) {
      case Tags _ -> SymbolicValue.of(TAG_COUNT);
      case SymbolicValue.Items items -> new Known((long) items.values().size());
      case SymbolicValue.Filtered filtered -> SymbolicValue.of(filtered.size());
      default -> SymbolicValue.of(new IntExpr.Length(value.text()));
    };
  }

  private static SymbolicValue plus(SymbolicValue left, SymbolicValue right) {
    if (left instanceof Timed || right instanceof Timed) {
      return new Timed(LinearTime.of(left).plus(LinearTime.of(right)));
    }
    if (left.isText()) {
      return SymbolicValue.of(
          new StringExpr.Joined(concat(parts(left.text()), parts(right.text()))));
    }
    if (left.isList()) {
      return SymbolicValue.list(concat(left.elements(), right.listElements()));
    }
    return arithmetic(left, Operator.PLUS, right);
  }

  private static SymbolicValue minus(SymbolicValue left, SymbolicValue right) {
    return left instanceof Timed || right instanceof Timed
        ? new Timed(LinearTime.of(left).minus(LinearTime.of(right)))
        : arithmetic(left, Operator.MINUS, right);
  }

  private static List<StringExpr> parts(StringExpr text) {
    return text instanceof StringExpr.Joined joined ? joined.parts() : List.of(text);
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static SymbolicValue arithmetic(
      SymbolicValue left, Operator operator, SymbolicValue right) {
    var result = new IntExpr.Arithmetic(left.quantity(), operator, right.quantity());
    if (magnitude(result) > 0x1p62) {
      throw new UnsupportedExpression(
          "This arithmetic could overflow while running. Use smaller numbers.");
    }
    return SymbolicValue.of(result);
  }

  private static double magnitude(IntExpr quantity) {
    return switch (quantity) {
      case IntExpr.Whole whole -> Math.abs((double) whole.value());
      case IntExpr.Arithmetic(IntExpr left, Operator operator, IntExpr right) ->
          operator == Operator.TIMES
              ? magnitude(left) * magnitude(right)
              : magnitude(left) + magnitude(right);
      default -> MAX_MEASURE;
    };
  }
}
