package io.ringstream.predicate;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts rules into a formula from before version 0.2.1, which only names its time zones. */
public record ZonePinner(Map<String, ZoneOffsets> zones) {

  /** The zones for which that term has no rules of its own. */
  public static Stream<String> unpinnedIn(FormulaNode term) {
    return switch (term) {
      case IntExpr.TimePart part when part.offsets() == null -> Stream.of(part.zone());
      case IntExpr.ReceivedPart part when part.offsets() == null -> Stream.of(part.zone());
      default -> FormulaTree.of(term).stream().flatMap(ZonePinner::unpinnedIn);
    };
  }

  public Formula pinned(Formula formula) {
    if (zones.isEmpty()) {
      return formula;
    }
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
          new IntExpr.TimePart(part.part(), part.zone(), rules(part.zone(), part.offsets()));
      case IntExpr.ReceivedPart part ->
          new IntExpr.ReceivedPart(part.part(), part.zone(), rules(part.zone(), part.offsets()));
      case IntExpr.Count count -> new IntExpr.Count(pinned(count.formulas()));
      case IntExpr.TagCount count -> new IntExpr.TagCount(count.variable(), pinned(count.where()));
      case IntExpr.Arithmetic sum ->
          new IntExpr.Arithmetic(pinned(sum.left()), sum.operator(), pinned(sum.right()));
      case IntExpr.Whole _, IntExpr.Length _ -> number;
    };
  }

  private @Nullable ZoneOffsets rules(String zone, @Nullable ZoneOffsets own) {
    return own == null ? zones.get(zone) : own;
  }
}
