package io.ringstream.predicate;

import java.util.List;

/** The shape of a formula's tree, for whatever walks all of it. */
final class Subterms {
  private Subterms() {}

  static List<? extends Term> of(Term term) {
    if (term instanceof Formula formula) {
      return ofFormula(formula);
    }
    if (term instanceof Quantity quantity) {
      return ofQuantity(quantity);
    }
    return term instanceof Text.Joined joined ? joined.parts() : List.of();
  }

  private static List<? extends Term> ofFormula(Formula formula) {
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

  private static List<? extends Term> ofQuantity(Quantity quantity) {
    return switch (quantity) {
      case Quantity.Whole _, Quantity.TimePart _, Quantity.ReceivedPart _ -> List.of();
      case Quantity.Length length -> List.of(length.text());
      case Quantity.Count count -> count.formulas();
      case Quantity.TagCount count -> List.of(count.where());
      case Quantity.Arithmetic arithmetic -> List.of(arithmetic.left(), arithmetic.right());
    };
  }
}
