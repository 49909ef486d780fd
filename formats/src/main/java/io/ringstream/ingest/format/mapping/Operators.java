package io.ringstream.ingest.format.mapping;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** CEL's operators, by the names that its parser gives them. */
final class Operators {
  private Operators() {}

  /** Empty if the name is no operator that mappings have. */
  static Optional<Term> apply(String name, List<Term> terms) {
    return Optional.ofNullable(
        switch (name) {
          case "!_" -> not(terms.get(0));
          case "_&&_" -> and(terms.get(0).condition(), terms.get(1).condition());
          case "_||_" -> or(terms.get(0).condition(), terms.get(1).condition());
          case "_==_" -> equal(terms.get(0), terms.get(1));
          case "_!=_" -> not(equal(terms.get(0), terms.get(1)));
          case "_<_" -> compare(terms, order -> order < 0);
          case "_<=_" -> compare(terms, order -> order <= 0);
          case "_>_" -> compare(terms, order -> order > 0);
          case "_>=_" -> compare(terms, order -> order >= 0);
          case "_?_:_" -> choose(terms.get(0).condition(), terms.get(1), terms.get(2));
          case "_+_" -> join(terms.get(0).text(), terms.get(1).text());
          case "@in" -> contains(terms.get(1).list(), terms.get(0).text());
          case "_[_]" -> item(terms.get(0).list(), terms.get(1).number());
          default -> null;
        });
  }

  private static Term not(Term term) {
    Expression<Boolean> condition = term.condition();
    return Term.ofCondition(scope -> !condition.in(scope));
  }

  private static Term and(Expression<Boolean> left, Expression<Boolean> right) {
    return Term.ofCondition(scope -> left.in(scope) && right.in(scope));
  }

  private static Term or(Expression<Boolean> left, Expression<Boolean> right) {
    return Term.ofCondition(scope -> left.in(scope) || right.in(scope));
  }

  private static Term equal(Term one, Term other) {
    Expression<?> left = one.expression();
    Expression<?> right = other.as(one.type());
    return Term.ofCondition(scope -> left.in(scope).equals(right.in(scope)));
  }

  private static Term compare(List<Term> terms, IntPredicate accepts) {
    Expression<Long> left = terms.get(0).number();
    Expression<Long> right = terms.get(1).number();
    return Term.ofCondition(scope -> accepts.test(left.in(scope).compareTo(right.in(scope))));
  }

  private static Term choose(Expression<Boolean> condition, Term yes, Term no) {
    Expression<?> ifTrue = yes.expression();
    Expression<?> ifFalse = no.as(yes.type());
    return new Term(
        yes.type(), scope -> condition.in(scope) ? ifTrue.in(scope) : ifFalse.in(scope));
  }

  private static Term join(Expression<String> left, Expression<String> right) {
    return Term.ofText(
        scope -> scope.charged(left.in(scope)).concat(scope.charged(right.in(scope))));
  }

  private static Term contains(Expression<List<String>> list, Expression<String> text) {
    return Term.ofCondition(
        scope -> {
          List<String> values = list.in(scope);
          scope.charge(values.size());
          return values.contains(text.in(scope));
        });
  }

  private static Term item(Expression<List<String>> list, Expression<Long> index) {
    return Term.ofText(
        scope -> {
          List<String> values = list.in(scope);
          long at = index.in(scope);
          return at >= 0 && at < values.size() ? values.get((int) at) : "";
        });
  }
}
