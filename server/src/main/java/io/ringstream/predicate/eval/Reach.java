package io.ringstream.predicate.eval;

import io.ringstream.predicate.Formula;
import io.ringstream.predicate.StringExpr;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A bound on the links that a formula can be true of, in terms that a table of pairs knows: each
 * has one of the names at an end, or is from an early hour.
 *
 * @param hours the hours since 1970 that count as early. The first includes all time before it.
 */
public record Reach(List<String> names, int hours) {
  public static final Reach NOTHING = new Reach(List.of(), 0);

  /** Every request for a task of the build carries them. */
  private static final int MAX_NAMES = 4096;

  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  /** The hour that a time belongs to. */
  public static int hourOf(long millis) {
    return Math.clamp(millis / HOUR_MILLIS, 0, Integer.MAX_VALUE);
  }

  /** Empty if the formula may be true of any link, as far as these terms can tell. */
  public static Optional<Reach> of(Formula formula) {
    return switch (formula) {
      case Formula.Constant(boolean value) -> Optional.of(NOTHING).filter(_ -> !value);
      case Formula.Before(long millis) -> before(millis);
      case Formula.And and ->
          and.operands().stream()
              .flatMap(operand -> of(operand).stream())
              .min(Comparator.comparingInt(Reach::hours).thenComparingInt(it -> it.names.size()));
      case Formula.Or or -> ofAny(or.operands());
      default ->
          Optional.ofNullable(SummaryEvaluator.namesRequiredBy(formula))
              .filter(names -> names.size() <= MAX_NAMES)
              .map(names -> new Reach(names, 0));
    };
  }

  /** True of exactly the links within this bound. */
  public Formula formula() {
    var any = new ArrayList<Formula>();
    if (hours > 0) {
      any.add(new Formula.Before(hours * HOUR_MILLIS));
    }
    if (!names.isEmpty()) {
      any.add(new Formula.OneOf(new StringExpr.Field(StringExpr.Name.SRC), names));
      any.add(new Formula.OneOf(new StringExpr.Field(StringExpr.Name.DST), names));
    }
    return any.isEmpty() ? new Formula.Constant(false) : new Formula.Or(any);
  }

  private static Optional<Reach> before(long millis) {
    return Optional.of(hourOf(Math.max(0, millis) - 1))
        .filter(last -> last < Integer.MAX_VALUE)
        .map(last -> new Reach(List.of(), last + 1));
  }

  private static Optional<Reach> ofAny(List<Formula> formulas) {
    List<Reach> each = formulas.stream().map(Reach::of).flatMap(Optional::stream).toList();
    List<String> names = each.stream().flatMap(it -> it.names.stream()).distinct().toList();
    int hours = each.stream().mapToInt(Reach::hours).max().orElse(0);
    return Optional.of(new Reach(names, hours))
        .filter(_ -> each.size() == formulas.size() && names.size() <= MAX_NAMES);
  }
}
