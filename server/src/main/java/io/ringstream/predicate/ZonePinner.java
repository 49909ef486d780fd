package io.ringstream.predicate;

import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves time zones' rules into and out of a formula. Those from before version 0.2.1 only name
 * their zones, and so do a cut's holds, which share one copy of each.
 */
public final class ZonePinner {
  private final BiFunction<String, @Nullable ZoneOffsets, @Nullable ZoneOffsets> rules;

  private ZonePinner(BiFunction<String, @Nullable ZoneOffsets, @Nullable ZoneOffsets> rules) {
    this.rules = rules;
  }

  /** The formula with those rules, wherever it has none of its own. */
  public static Formula pin(Formula formula, Map<String, ZoneOffsets> zones) {
    return zones.isEmpty()
        ? formula
        : new ZonePinner((zone, own) -> own == null ? zones.get(zone) : own).pinned(formula);
  }

  /** The formula without its rules, which are added to {@code zones}. */
  public static Formula unpin(Formula formula, Map<String, ZoneOffsets> zones) {
    return new ZonePinner(
            (zone, own) -> {
              if (own != null) {
                zones.put(zone, own);
              }
              return null;
            })
        .pinned(formula);
  }

  /** The zones for which that term has no rules of its own. */
  public static Stream<String> unpinnedIn(FormulaNode term) {
    return switch (term) {
      case IntExpr.TimePart part when part.offsets() == null -> Stream.of(part.zone());
      case IntExpr.ReceivedPart part when part.offsets() == null -> Stream.of(part.zone());
      default -> FormulaTree.of(term).stream().flatMap(ZonePinner::unpinnedIn);
    };
  }

  private Formula pinned(Formula formula) {
    return switch (formula) {
      case Formula.Not not -> new Formula.Not(pinned(not.operand()));
      case Formula.And and -> new Formula.And(pinned(and.operands()));
      case Formula.Or or -> new Formula.Or(pinned(or.operands()));
      case Formula.Xor xor -> new Formula.Xor(pinned(xor.left()), pinned(xor.right()));
      case Formula.Choice choice ->
          new Formula.Choice(
              pinned(choice.condition()), pinned(choice.then()), pinned(choice.otherwise()));
      case Formula.Less less -> new Formula.Less(pinned(less.left()), pinned(less.right()));
      case Formula.Equal equal -> new Formula.Equal(pinned(equal.left()), pinned(equal.right()));
      default -> formula;
    };
  }

  private List<Formula> pinned(List<Formula> formulas) {
    return formulas.stream().map(this::pinned).toList();
  }

  private IntExpr pinned(IntExpr number) {
    return switch (number) {
      case IntExpr.TimePart part ->
          new IntExpr.TimePart(part.part(), part.zone(), rules.apply(part.zone(), part.offsets()));
      case IntExpr.ReceivedPart part ->
          new IntExpr.ReceivedPart(
              part.part(), part.zone(), rules.apply(part.zone(), part.offsets()));
      case IntExpr.Count count -> new IntExpr.Count(pinned(count.formulas()));
      case IntExpr.TagCount count -> new IntExpr.TagCount(count.variable(), pinned(count.where()));
      case IntExpr.Arithmetic sum ->
          new IntExpr.Arithmetic(pinned(sum.left()), sum.operator(), pinned(sum.right()));
      case IntExpr.Whole _, IntExpr.Length _ -> number;
    };
  }
}
