package io.ringstream.predicate.eval;

import static java.util.stream.Collectors.toSet;

import com.google.re2j.Pattern;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.RowCursor;
import io.ringstream.predicate.StringExpr;
import io.ringstream.predicate.Utf8Slice;
import io.ringstream.predicate.ZoneOffsets;
import io.ringstream.predicate.compile.RegexValidator;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a formula for a single link. {@link VectorEvaluator} keeps the number of such
 * evaluations small.
 */
final class RowEvaluator {
  private static final int SECONDS_PER_DAY = 86_400;

  private RowEvaluator() {}

  static Predicate<RowCursor> of(Formula formula) {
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
      case Formula.Matches matches -> matches(text(matches.text()), matches);
      case Formula.Less less -> less(quantity(less.left()), quantity(less.right()));
      case Formula.Equal equal -> equal(quantity(equal.left()), quantity(equal.right()));
    };
  }

  private static Predicate<RowCursor> any(List<Formula> formulas, boolean sought) {
    List<Predicate<RowCursor>> tests = formulas.stream().map(RowEvaluator::of).toList();
    return row -> {
      for (Predicate<RowCursor> test : tests) {
        if (test.test(row) == sought) {
          return true;
        }
      }
      return false;
    };
  }

  private static Predicate<RowCursor> xor(Predicate<RowCursor> left, Predicate<RowCursor> right) {
    return row -> left.test(row) != right.test(row);
  }

  private static Predicate<RowCursor> choice(
      Predicate<RowCursor> condition, Predicate<RowCursor> then, Predicate<RowCursor> otherwise) {
    return row -> condition.test(row) ? then.test(row) : otherwise.test(row);
  }

  private static Predicate<RowCursor> related(
      Function<RowCursor, Utf8Slice> left,
      Formula.Relation relation,
      Function<RowCursor, Utf8Slice> right) {
    return switch (relation) {
      case EQUALS -> row -> left.apply(row).equals(right.apply(row));
      case PRECEDES, SORTS_BEFORE -> row -> left.apply(row).sortsBefore(right.apply(row));
      case STARTS_WITH -> row -> left.apply(row).startsWith(right.apply(row));
      case ENDS_WITH -> row -> left.apply(row).endsWith(right.apply(row));
      case CONTAINS -> row -> left.apply(row).contains(right.apply(row));
    };
  }

  private static Predicate<RowCursor> oneOf(
      Function<RowCursor, Utf8Slice> text, List<String> words) {
    Set<Utf8Slice> set = words.stream().map(Utf8Slice::of).collect(toSet());
    return row -> set.contains(text.apply(row));
  }

  private static Predicate<RowCursor> matches(
      Function<RowCursor, Utf8Slice> text, Formula.Matches matches) {
    Pattern pattern = RegexValidator.compiled(matches);
    Utf8Slice required = Utf8Slice.of(RegexPrefilter.of(matches.regex()));
    return row -> {
      Utf8Slice subject = text.apply(row);
      return subject.contains(required) && pattern.matcher(subject.toString()).find();
    };
  }

  private static Predicate<RowCursor> less(
      ToLongFunction<RowCursor> left, ToLongFunction<RowCursor> right) {
    return row -> left.applyAsLong(row) < right.applyAsLong(row);
  }

  private static Predicate<RowCursor> equal(
      ToLongFunction<RowCursor> left, ToLongFunction<RowCursor> right) {
    return row -> left.applyAsLong(row) == right.applyAsLong(row);
  }

  private static Function<RowCursor, Utf8Slice> text(StringExpr text) {
    return switch (text) {
      case StringExpr.Literal literal -> always(Utf8Slice.of(literal.value()));
      case StringExpr.Field field -> field(field.name());
      case StringExpr.Tag(int variable) -> row -> row.tagVariables[variable];
      case StringExpr.TagAt(int at) ->
          row -> Utf8Slice.of(at < row.tags().size() ? row.tags().get(at) : "");
      case StringExpr.Joined joined ->
          joined(joined.parts().stream().map(RowEvaluator::text).toList());
    };
  }

  private static Function<RowCursor, Utf8Slice> always(Utf8Slice text) {
    return _ -> text;
  }

  private static Function<RowCursor, Utf8Slice> field(StringExpr.Name name) {
    return switch (name) {
      case SRC -> RowCursor::src;
      case DST -> RowCursor::dst;
      case SENSOR -> RowCursor::sensor;
      case KIND -> RowCursor::kind;
      case SENDER -> RowCursor::sender;
    };
  }

  private static Function<RowCursor, Utf8Slice> joined(List<Function<RowCursor, Utf8Slice>> parts) {
    return row -> {
      var whole = new ByteArrayOutputStream();
      for (Function<RowCursor, Utf8Slice> part : parts) {
        Utf8Slice text = part.apply(row);
        whole.write(text.bytes(), text.start(), text.length());
      }
      return new Utf8Slice(whole.toByteArray(), 0, whole.size());
    };
  }

  private static ToLongFunction<RowCursor> quantity(IntExpr quantity) {
    return switch (quantity) {
      case IntExpr.Whole(long value) -> _ -> value;
      case IntExpr.Length length -> length(text(length.text()));
      case IntExpr.Count count -> count(count.formulas().stream().map(RowEvaluator::of).toList());
      case IntExpr.TagCount count -> tagCount(count.variable(), of(count.where()));
      case IntExpr.TimePart part ->
          timePart(RowCursor::timeMillis, part.part(), rules(part.zone(), part.offsets()));
      case IntExpr.ReceivedPart part ->
          timePart(RowCursor::receivedMillis, part.part(), rules(part.zone(), part.offsets()));
      case IntExpr.Arithmetic sum ->
          arithmetic(quantity(sum.left()), sum.operator(), quantity(sum.right()));
    };
  }

  private static ToLongFunction<RowCursor> length(Function<RowCursor, Utf8Slice> text) {
    return row -> text.apply(row).codePoints();
  }

  private static ToLongFunction<RowCursor> count(List<Predicate<RowCursor>> tests) {
    return row -> {
      long count = 0;
      for (Predicate<RowCursor> test : tests) {
        count += test.test(row) ? 1 : 0;
      }
      return count;
    };
  }

  private static ToLongFunction<RowCursor> tagCount(int variable, Predicate<RowCursor> where) {
    return row -> {
      Utf8Slice shadowed = row.tagVariables[variable];
      long count = 0;
      for (String tag : row.tags()) {
        row.tagVariables[variable] = Utf8Slice.of(tag);
        count += where.test(row) ? 1 : 0;
      }
      row.tagVariables[variable] = shadowed;
      return count;
    };
  }

  private static ZoneRules rules(String zone, @Nullable ZoneOffsets offsets) {
    return offsets == null ? ZoneId.of(zone).getRules() : offsets.toRules();
  }

  private static ToLongFunction<RowCursor> timePart(
      ToLongFunction<RowCursor> column, IntExpr.Part part, ZoneRules zone) {
    return switch (part) {
      case YEAR -> row -> date(column.applyAsLong(row), zone).getYear();
      case MONTH -> row -> date(column.applyAsLong(row), zone).getMonthValue() - 1;
      case DAY_OF_YEAR -> row -> date(column.applyAsLong(row), zone).getDayOfYear() - 1;
      case DAY_OF_MONTH -> row -> date(column.applyAsLong(row), zone).getDayOfMonth() - 1;
      case DATE -> row -> date(column.applyAsLong(row), zone).getDayOfMonth();
      case DAY_OF_WEEK -> row -> date(column.applyAsLong(row), zone).getDayOfWeek().getValue() % 7;
      case HOUR -> row -> secondOfDay(column.applyAsLong(row), zone) / 3_600;
      case MINUTE -> row -> secondOfDay(column.applyAsLong(row), zone) / 60 % 60;
      case SECOND -> row -> secondOfDay(column.applyAsLong(row), zone) % 60;
      case MILLISECOND -> row -> Math.floorMod(column.applyAsLong(row), 1_000);
    };
  }

  private static LocalDate date(long millis, ZoneRules zone) {
    return LocalDate.ofEpochDay(Math.floorDiv(localSeconds(millis, zone), SECONDS_PER_DAY));
  }

  private static int secondOfDay(long millis, ZoneRules zone) {
    return Math.floorMod(localSeconds(millis, zone), SECONDS_PER_DAY);
  }

  private static long localSeconds(long millis, ZoneRules zone) {
    return Math.floorDiv(millis, 1_000)
        + zone.getOffset(Instant.ofEpochMilli(millis)).getTotalSeconds();
  }

  private static ToLongFunction<RowCursor> arithmetic(
      ToLongFunction<RowCursor> left, IntExpr.Operator operator, ToLongFunction<RowCursor> right) {
    return switch (operator) {
      case PLUS -> row -> left.applyAsLong(row) + right.applyAsLong(row);
      case MINUS -> row -> left.applyAsLong(row) - right.applyAsLong(row);
      case TIMES -> row -> left.applyAsLong(row) * right.applyAsLong(row);
    };
  }
}
