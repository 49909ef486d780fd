package io.ringstream.predicate;

import static java.util.stream.Collectors.toSet;

import com.google.re2j.Pattern;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** What each term means for one link. {@link Selector} sees to it that few links need be asked. */
final class RowTests {
  private RowTests() {}

  static Predicate<Row> of(Formula formula) {
    return switch (formula) {
      case Formula.Constant(boolean value) -> _ -> value;
      case Formula.Not not -> of(not.operand()).negate();
      case Formula.And and -> any(and.operands(), false).negate();
      case Formula.Or or -> any(or.operands(), true);
      case Formula.Xor xor -> xor(of(xor.left()), of(xor.right()));
      case Formula.Choice choice ->
          choice(of(choice.condition()), of(choice.then()), of(choice.otherwise()));
      case Formula.Before(long millis) -> row -> row.timeMillis() < millis;
      case Formula.ReceivedBefore(long millis) -> row -> row.receivedMillis() < millis;
      case Formula.DelayBelow(long millis) ->
          row -> row.receivedMillis() - row.timeMillis() < millis;
      case Formula.Related related ->
          related(text(related.left()), related.relation(), text(related.right()));
      case Formula.OneOf oneOf -> oneOf(text(oneOf.text()), oneOf.words());
      case Formula.Matches matches -> matches(text(matches.text()), matches.regex());
      case Formula.Less less -> less(quantity(less.left()), quantity(less.right()));
      case Formula.Equal equal -> equal(quantity(equal.left()), quantity(equal.right()));
    };
  }

  private static Predicate<Row> any(List<Formula> formulas, boolean sought) {
    List<Predicate<Row>> tests = formulas.stream().map(RowTests::of).toList();
    return row -> {
      for (Predicate<Row> test : tests) {
        if (test.test(row) == sought) {
          return true;
        }
      }
      return false;
    };
  }

  private static Predicate<Row> xor(Predicate<Row> left, Predicate<Row> right) {
    return row -> left.test(row) != right.test(row);
  }

  private static Predicate<Row> choice(
      Predicate<Row> condition, Predicate<Row> then, Predicate<Row> otherwise) {
    return row -> condition.test(row) ? then.test(row) : otherwise.test(row);
  }

  private static Predicate<Row> related(
      Function<Row, Utf8> left, Formula.Relation relation, Function<Row, Utf8> right) {
    return switch (relation) {
      case EQUALS -> row -> left.apply(row).equals(right.apply(row));
      case PRECEDES -> row -> left.apply(row).precedes(right.apply(row));
      case STARTS_WITH -> row -> left.apply(row).startsWith(right.apply(row));
      case ENDS_WITH -> row -> left.apply(row).endsWith(right.apply(row));
      case CONTAINS -> row -> left.apply(row).contains(right.apply(row));
    };
  }

  private static Predicate<Row> oneOf(Function<Row, Utf8> text, List<String> words) {
    Set<Utf8> set = words.stream().map(Utf8::of).collect(toSet());
    return row -> set.contains(text.apply(row));
  }

  private static Predicate<Row> matches(Function<Row, Utf8> text, String regex) {
    Pattern pattern = Regexes.compiled(regex);
    Utf8 required = Utf8.of(RequiredText.of(regex));
    return row -> {
      Utf8 subject = text.apply(row);
      return subject.contains(required) && pattern.matcher(subject.toString()).find();
    };
  }

  private static Predicate<Row> less(ToLongFunction<Row> left, ToLongFunction<Row> right) {
    return row -> left.applyAsLong(row) < right.applyAsLong(row);
  }

  private static Predicate<Row> equal(ToLongFunction<Row> left, ToLongFunction<Row> right) {
    return row -> left.applyAsLong(row) == right.applyAsLong(row);
  }

  private static Function<Row, Utf8> text(Text text) {
    return switch (text) {
      case Text.Literal literal -> always(Utf8.of(literal.value()));
      case Text.Field field -> field(field.name());
      case Text.Tag(int variable) -> row -> row.tagVariables[variable];
      case Text.TagAt(int at) -> row -> Utf8.of(at < row.tags().size() ? row.tags().get(at) : "");
      case Text.Joined joined -> joined(joined.parts().stream().map(RowTests::text).toList());
    };
  }

  private static Function<Row, Utf8> always(Utf8 text) {
    return _ -> text;
  }

  private static Function<Row, Utf8> field(Text.Name name) {
    return switch (name) {
      case SRC -> Row::src;
      case DST -> Row::dst;
      case SENSOR -> Row::sensor;
      case KIND -> Row::kind;
      case SENDER -> Row::sender;
    };
  }

  private static Function<Row, Utf8> joined(List<Function<Row, Utf8>> parts) {
    return row -> {
      var whole = new ByteArrayOutputStream();
      for (Function<Row, Utf8> part : parts) {
        Utf8 text = part.apply(row);
        whole.write(text.bytes(), text.start(), text.length());
      }
      return new Utf8(whole.toByteArray(), 0, whole.size());
    };
  }

  private static ToLongFunction<Row> quantity(Quantity quantity) {
    return switch (quantity) {
      case Quantity.Whole(long value) -> _ -> value;
      case Quantity.Length length -> length(text(length.text()));
      case Quantity.Count count -> count(count.formulas().stream().map(RowTests::of).toList());
      case Quantity.TagCount count -> tagCount(count.variable(), of(count.where()));
      case Quantity.TimePart part -> timePart(Row::timeMillis, part.part(), ZoneId.of(part.zone()));
      case Quantity.ReceivedPart part ->
          timePart(Row::receivedMillis, part.part(), ZoneId.of(part.zone()));
      case Quantity.Arithmetic sum ->
          arithmetic(quantity(sum.left()), sum.operator(), quantity(sum.right()));
    };
  }

  private static ToLongFunction<Row> length(Function<Row, Utf8> text) {
    return row -> text.apply(row).codePoints();
  }

  private static ToLongFunction<Row> count(List<Predicate<Row>> tests) {
    return row -> {
      long count = 0;
      for (Predicate<Row> test : tests) {
        count += test.test(row) ? 1 : 0;
      }
      return count;
    };
  }

  private static ToLongFunction<Row> tagCount(int variable, Predicate<Row> where) {
    return row -> {
      Utf8 shadowed = row.tagVariables[variable];
      long count = 0;
      for (String tag : row.tags()) {
        row.tagVariables[variable] = Utf8.of(tag);
        count += where.test(row) ? 1 : 0;
      }
      row.tagVariables[variable] = shadowed;
      return count;
    };
  }

  private static ToLongFunction<Row> timePart(
      ToLongFunction<Row> column, Quantity.Part part, ZoneId zone) {
    return row -> {
      long millis = column.applyAsLong(row);
      var time = LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), zone);
      return switch (part) {
        case YEAR -> time.getYear();
        case MONTH -> time.getMonthValue() - 1;
        case DAY_OF_YEAR -> time.getDayOfYear() - 1;
        case DAY_OF_MONTH -> time.getDayOfMonth() - 1;
        case DATE -> time.getDayOfMonth();
        case DAY_OF_WEEK -> time.getDayOfWeek().getValue() % 7;
        case HOUR -> time.getHour();
        case MINUTE -> time.getMinute();
        case SECOND -> time.getSecond();
        case MILLISECOND -> Math.floorMod(millis, 1000);
      };
    };
  }

  private static ToLongFunction<Row> arithmetic(
      ToLongFunction<Row> left, Quantity.Operator operator, ToLongFunction<Row> right) {
    return switch (operator) {
      case PLUS -> row -> left.applyAsLong(row) + right.applyAsLong(row);
      case MINUS -> row -> left.applyAsLong(row) - right.applyAsLong(row);
      case TIMES -> row -> left.applyAsLong(row) * right.applyAsLong(row);
    };
  }
}
