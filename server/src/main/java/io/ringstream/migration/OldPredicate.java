package io.ringstream.migration;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.FormulaNode;
import io.ringstream.predicate.FormulaTree;
import io.ringstream.predicate.StringExpr;
import io.ringstream.predicate.eval.LinkPredicate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Selects links as the release did that stored the formula. */
final class OldPredicate {
  private final Formula formula;
  private final LinkPredicate predicate;
  private final boolean ordersByUtf16;

  OldPredicate(Formula formula) {
    this.formula = formula;
    this.predicate = LinkPredicate.of(formula);
    this.ordersByUtf16 = OldMeaning.orderCouldDiffer(formula);
  }

  /**
   * The evaluator orders strings only by code points. So for the few links where that can matter,
   * the comparisons are worked out here, and the evaluator gets their results.
   */
  BitSet matchesAmong(Chunk chunk, BitSet rows) {
    BitSet matching = predicate.matchesAmong(chunk, rows);
    for (int row = rows.nextSetBit(0); ordersByUtf16 && row >= 0; row = rows.nextSetBit(row + 1)) {
      Link link = chunk.link(row);
      if (texts(link).anyMatch(OldMeaning::hasHighCharacter)) {
        Formula forLink =
            OldMeaning.rewrite(
                formula,
                term ->
                    term instanceof Formula.Related order && OldMeaning.orderCouldDiffer(order)
                        ? compared(order, link, Map.of())
                        : term);
        var only = new BitSet();
        only.set(row);
        matching.set(row, LinkPredicate.of(forLink).matchesAmong(chunk, only).get(row));
      }
    }
    return matching;
  }

  /** A comparison within a loop over the tags gets one result for each tag. */
  private static Formula compared(Formula.Related order, Link link, Map<StringExpr, String> bound) {
    StringExpr variable =
        variablesIn(order).filter(it -> !bound.containsKey(it)).findFirst().orElse(null);
    if (variable == null) {
      return new Formula.Constant(
          valueOf(order.left(), link, bound).compareTo(valueOf(order.right(), link, bound)) < 0);
    }
    var cases = new ArrayList<Formula>();
    for (String tag : link.tags()) {
      var more = new HashMap<>(bound);
      more.put(variable, tag);
      cases.add(
          new Formula.And(
              List.of(new Formula.OneOf(variable, List.of(tag)), compared(order, link, more))));
    }
    return new Formula.Or(cases);
  }

  private static Stream<StringExpr> variablesIn(FormulaNode term) {
    return term instanceof StringExpr.Tag tag
        ? Stream.of(tag)
        : FormulaTree.of(term).stream().flatMap(OldPredicate::variablesIn);
  }

  private static String valueOf(StringExpr text, Link link, Map<StringExpr, String> bound) {
    return switch (text) {
      case StringExpr.Literal literal -> literal.value();
      case StringExpr.Field field -> fieldOf(link, field.name());
      case StringExpr.Tag tag -> requireNonNull(bound.get(tag));
      case StringExpr.TagAt(int index) -> index < link.tags().size() ? link.tags().get(index) : "";
      case StringExpr.Joined joined ->
          joined.parts().stream().map(part -> valueOf(part, link, bound)).collect(joining());
    };
  }

  private static Stream<String> texts(Link link) {
    return Stream.concat(
        Stream.of(StringExpr.Name.values()).map(name -> fieldOf(link, name)), link.tags().stream());
  }

  private static String fieldOf(Link link, StringExpr.Name name) {
    return switch (name) {
      case SRC -> link.src();
      case DST -> link.dst();
      case SENSOR -> link.sensor();
      case KIND -> link.kind();
      case SENDER -> link.sender();
    };
  }
}
