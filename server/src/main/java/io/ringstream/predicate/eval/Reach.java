package io.ringstream.predicate.eval;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.predicate.Formula;
import io.ringstream.predicate.StringExpr;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A bound on the links that a formula can be true of, in terms that a table of pairs knows: each
 * has one of the names at an end, or is from an early hour.
 *
 * @param hours so many hours since 1970 count as early. The first includes all time before it.
 */
public record Reach(List<String> names, int hours) {
  public static final Reach NOTHING = new Reach(List.of(), 0);

  // Every request for a task of the build carries the names.
  private static final int MAX_NAMES = 8192;
  private static final int MAX_CHARACTERS = 1 << 19;

  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  /** The hour that a time belongs to. */
  public static int hourOf(long millis) {
    return Math.clamp(millis / HOUR_MILLIS, 0, Integer.MAX_VALUE);
  }

  /** Whether a reach may have all of those names. */
  public static boolean fits(Collection<String> names) {
    return names.size() <= MAX_NAMES
        && names.stream().mapToLong(String::length).sum() <= MAX_CHARACTERS;
  }

  /** Empty if the formula gives no such bound, or only one that is far too wide. */
  public static Optional<Reach> of(Formula formula) {
    return switch (formula) {
      case Formula.Constant(boolean value) -> Optional.of(NOTHING).filter(_ -> !value);
      case Formula.Before(long millis) -> before(millis);
      case Formula.And and -> ofAll(and.operands());
      case Formula.Or or -> ofAny(or.operands());
      default ->
          Optional.ofNullable(SummaryEvaluator.namesRequiredBy(formula)).flatMap(NOTHING::plus);
    };
  }

  /** Empty if the names would be too many. */
  public Optional<Reach> plus(Collection<String> more) {
    var all = new ArrayList<>(names);
    // As they are fingerprinted, which differs if one has half of a surrogate pair.
    more.forEach(name -> all.add(new String(name.getBytes(UTF_8), UTF_8)));
    return Optional.of(new Reach(all.stream().distinct().sorted().toList(), hours))
        .filter(wider -> fits(wider.names));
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

  /** All hours up to the end of a window of time would be too wide a bound on it. */
  private static Optional<Reach> ofAll(List<Formula> formulas) {
    boolean isWindow =
        formulas.stream().anyMatch(it -> it instanceof Formula.Not(Formula.Before _));
    return formulas.stream()
        .flatMap(operand -> of(operand).stream())
        .filter(reach -> reach.hours == 0 || !isWindow)
        .min(Comparator.comparingInt(Reach::hours).thenComparingInt(it -> it.names.size()));
  }

  private static Optional<Reach> ofAny(List<Formula> formulas) {
    List<Reach> each = formulas.stream().map(Reach::of).flatMap(Optional::stream).toList();
    return new Reach(List.of(), each.stream().mapToInt(Reach::hours).max().orElse(0))
        .plus(each.stream().flatMap(it -> it.names.stream()).toList())
        .filter(_ -> each.size() == formulas.size());
  }
}
