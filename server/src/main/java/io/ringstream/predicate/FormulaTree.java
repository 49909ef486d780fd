package io.ringstream.predicate;

import java.util.List;

/** The shape of a formula's tree, for whatever walks all of it. */
public final class FormulaTree {
  private FormulaTree() {}

  public static List<? extends FormulaNode> of(FormulaNode term) {
    if (term instanceof Formula formula) {
      return ofFormula(formula);
    }
    if (term instanceof IntExpr quantity) {
      return ofQuantity(quantity);
    }
    return term instanceof StringExpr.Joined joined ? joined.parts() : List.of();
  }

  private static List<? extends FormulaNode> ofFormula(Formula formula) {
    return switch (formula) {
      case Formula.Constant _, Formula.Before _, Formula.ReceivedBefore _, Formula.DelayBelow _ ->
          List.of();
      case Formula.Not not -> List.of(not.operand());
      case Formula.And and -> and.operands();
      case Formula.Or or -> or.operands();
      case Formula.Xor xor -> List.of(xor.left(), xor.right());
      case Formula.Choice choice -> List.of(choice.condition(), choice.then(), choice.otherwise());
      case Formula.Related related -> List.of(related.left(), related.right());
      case Formula.OneOf oneOf -> List.of(oneOf.text());
      case Formula.Matches matches -> List.of(matches.text());
      case Formula.Less less -> List.of(less.left(), less.right());
      case Formula.Equal equal -> List.of(equal.left(), equal.right());
    };
  }

  private static List<? extends FormulaNode> ofQuantity(IntExpr quantity) {
    return switch (quantity) {
      case IntExpr.Whole _, IntExpr.TimePart _, IntExpr.ReceivedPart _ -> List.of();
      case IntExpr.Length length -> List.of(length.text());
      case IntExpr.Count count -> count.formulas();
      case IntExpr.TagCount count -> List.of(count.where());
      case IntExpr.Arithmetic arithmetic -> List.of(arithmetic.left(), arithmetic.right());
    };
  }
}
