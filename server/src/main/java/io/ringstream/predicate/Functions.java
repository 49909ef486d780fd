package io.ringstream.predicate;

import io.ringstream.predicate.Formula.Relation;
import io.ringstream.predicate.Quantity.Operator;
import io.ringstream.predicate.Value.Known;
import io.ringstream.predicate.Value.Tags;
import io.ringstream.predicate.Value.Timed;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** CEL's operators and functions, where some argument depends on the link. */
final class Functions {
  private static final Quantity TAG_COUNT = new Quantity.TagCount(0, Logic.TRUE);

  /** Above any length, count or part of a time that a formula of the allowed size can yield. */
  private static final double MAX_MEASURE = 1 << 24;

  private final Budget budget;

  Functions(Budget budget) {
    this.budget = budget;
  }

  /** A method's receiver is its first argument. No argument is a branch. */
  Value apply(String function, String overload, List<Value> arguments, Bindings bindings) {
    Value left = arguments.getFirst();
    Value right = arguments.getLast();
    return switch (function) {
      case "!_" -> Value.of(Logic.not(left.formula()));
      case "_==_" -> Value.of(equal(left, right));
      case "_!=_" -> Value.of(Logic.not(equal(left, right)));
      case "_<_" -> Value.of(Comparisons.less(left, right));
      case "_>_" -> Value.of(Comparisons.less(right, left));
      case "_<=_" -> Value.of(Logic.not(Comparisons.less(right, left)));
      case "_>=_" -> Value.of(Logic.not(Comparisons.less(left, right)));
      case "@in" -> Value.of(in(left, right, bindings));
      case "startsWith" -> related(left, Relation.STARTS_WITH, right);
      case "endsWith" -> related(left, Relation.ENDS_WITH, right);
      case "contains" -> related(left, Relation.CONTAINS, right);
      case "matches" -> Value.of(new Formula.Matches(left.text(), Regexes.checked(right)));
      case "size" -> size(left);
      case "_+_" -> plus(left, right);
      case "_-_" -> minus(left, right);
      case "-_" -> arithmetic(new Known(0L), Operator.MINUS, left);
      case "_*_" -> arithmetic(left, Operator.TIMES, right);
      default -> {
        if (left instanceof Timed) {
          yield TimeFunctions.apply(function, overload, arguments);
        }
        throw new Objection(advice(function));
      }
    };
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

  private static Value related(Value left, Relation relation, Value right) {
    return Value.of(new Formula.Related(left.text(), relation, right.text()));
  }

  private Formula equal(Value left, Value right) {
    return left.eachArm(l -> right.eachArm(r -> budget.admit(Value.of(equalArms(l, r))))).formula();
  }

  private Formula equalArms(Value left, Value right) {
    if (left instanceof Tags) {
      return right instanceof Tags ? Logic.TRUE : tagsEqual(right.elements());
    }
    if (right instanceof Tags) {
      return tagsEqual(left.elements());
    }
    if (left.isList() && right.isList()) {
      return listsEqual(left.elements(), right.elements());
    }
    return Comparisons.equal(left, right);
  }

  private Formula listsEqual(List<Value> left, List<Value> right) {
    if (left.size() != right.size()) {
      return Logic.FALSE;
    }
    var conditions = new ArrayList<Formula>();
    for (int i = 0; i < left.size(); i++) {
      conditions.add(equal(left.get(i), right.get(i)));
    }
    return Logic.and(conditions);
  }

  private Formula tagsEqual(List<Value> list) {
    var conditions = new ArrayList<Formula>();
    conditions.add(new Formula.Equal(TAG_COUNT, new Quantity.Whole(list.size())));
    for (int i = 0; i < list.size(); i++) {
      conditions.add(equal(Value.of(new Text.TagAt(i)), list.get(i)));
    }
    return Logic.and(conditions);
  }

  private Formula in(Value sought, Value list, Bindings bindings) {
    if (list instanceof Tags) {
      int variable = bindings.nextTagVariable();
      return Comprehension.anyTag(variable, equal(Value.of(new Text.Tag(variable)), sought));
    }
    var words = new ArrayList<String>();
    var alternatives = new ArrayList<Formula>();
    for (Value element : list.elements()) {
      if (sought.isText() && element.isText() && element.text() instanceof Text.Literal word) {
        words.add(word.value());
      } else {
        alternatives.add(equal(sought, element));
      }
    }
    if (!words.isEmpty()) {
      alternatives.addFirst(new Formula.OneOf(sought.text(), List.copyOf(words)));
    }
    return Logic.or(alternatives);
  }

  private static Value size(Value value) {
    return switch (value) {
      case Tags _ -> Value.of(TAG_COUNT);
      case Value.Items items -> new Known((long) items.values().size());
      case Value.Filtered filtered -> Value.of(filtered.size());
      default -> Value.of(new Quantity.Length(value.text()));
    };
  }

  private static Value plus(Value left, Value right) {
    if (left instanceof Timed || right instanceof Timed) {
      return new Timed(TimeLine.of(left).plus(TimeLine.of(right)));
    }
    if (left.isText()) {
      return Value.of(new Text.Joined(concat(parts(left.text()), parts(right.text()))));
    }
    if (left.isList()) {
      return Value.list(concat(left.elements(), right.elements()));
    }
    return arithmetic(left, Operator.PLUS, right);
  }

  private static Value minus(Value left, Value right) {
    return left instanceof Timed || right instanceof Timed
        ? new Timed(TimeLine.of(left).minus(TimeLine.of(right)))
        : arithmetic(left, Operator.MINUS, right);
  }

  private static List<Text> parts(Text text) {
    return text instanceof Text.Joined joined ? joined.parts() : List.of(text);
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static Value arithmetic(Value left, Operator operator, Value right) {
    var result = new Quantity.Arithmetic(left.quantity(), operator, right.quantity());
    if (magnitude(result) > 0x1p62) {
      throw new Objection("This arithmetic could overflow while running. Use smaller numbers.");
    }
    return Value.of(result);
  }

  private static double magnitude(Quantity quantity) {
    return switch (quantity) {
      case Quantity.Whole whole -> Math.abs((double) whole.value());
      case Quantity.Arithmetic(Quantity left, Operator operator, Quantity right) ->
          operator == Operator.TIMES
              ? magnitude(left) * magnitude(right)
              : magnitude(left) + magnitude(right);
      default -> MAX_MEASURE;
    };
  }
}
