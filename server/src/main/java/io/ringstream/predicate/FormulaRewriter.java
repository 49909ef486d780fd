package io.ringstream.predicate;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Copies a formula's tree from the leaves up.
 *
 * @param formulas replaces each formula, after its operands have been replaced
 * @param numbers does the same for each number
 */
public record FormulaRewriter(UnaryOperator<Formula> formulas, UnaryOperator<IntExpr> numbers) {
  public Formula rewrite(Formula formula) {
    return formulas.apply(
        switch (formula) {
          case Formula.Not not -> new Formula.Not(rewrite(not.operand()));
          case Formula.And and -> new Formula.And(rewrite(and.operands()));
          case Formula.Or or -> new Formula.Or(rewrite(or.operands()));
          case Formula.Xor xor -> new Formula.Xor(rewrite(xor.left()), rewrite(xor.right()));
          case Formula.Choice choice ->
              new Formula.Choice(
                  rewrite(choice.condition()), rewrite(choice.then()), rewrite(choice.otherwise()));
          case Formula.Less less -> new Formula.Less(rewrite(less.left()), rewrite(less.right()));
          case Formula.Equal equal ->
              new Formula.Equal(rewrite(equal.left()), rewrite(equal.right()));
          default -> formula;
        });
  }

  private List<Formula> rewrite(List<Formula> operands) {
    return operands.stream().map(this::rewrite).toList();
  }

  private IntExpr rewrite(IntExpr number) {
    return numbers.apply(
        switch (number) {
          case IntExpr.Count count -> new IntExpr.Count(rewrite(count.formulas()));
          case IntExpr.TagCount count ->
              new IntExpr.TagCount(count.variable(), rewrite(count.where()));
          case IntExpr.Arithmetic sum ->
              new IntExpr.Arithmetic(rewrite(sum.left()), sum.operator(), rewrite(sum.right()));
          case IntExpr.Whole _, IntExpr.Length _, IntExpr.TimePart _, IntExpr.ReceivedPart _ ->
              number;
        });
  }
}
