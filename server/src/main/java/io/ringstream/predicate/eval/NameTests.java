package io.ringstream.predicate.eval;

import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.FormulaNode;
import io.ringstream.predicate.FormulaRewriter;
import io.ringstream.predicate.FormulaTree;
import io.ringstream.predicate.StringExpr;
import io.ringstream.predicate.compile.BooleanSimplifier;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The parts of a predicate that test only the name at one end of a link. */
public final class NameTests {
  /** Beyond this many cases, two formulas are taken to differ. */
  private static final int MAX_CASES = 1_024;

  private static final List<LinkColumn> ENDS = List.of(LinkColumn.SRC, LinkColumn.DST);

  private final Formula formula;
  private final Map<Formula, Integer> numbers = new LinkedHashMap<>();
  private final Map<List<BitSet>, Boolean> alike = new HashMap<>();

  public NameTests(Formula formula) {
    this.formula = formula;
    nodes(formula)
        .filter(NameTests::isNameTest)
        .forEach(test -> numbers.putIfAbsent((Formula) test, numbers.size()));
  }

  /** The names that it spells out. */
  public List<String> wholeNames() {
    return numbers.keySet().stream()
        .filter(NameTests::isOfWholeNames)
        .flatMap(NameTests::texts)
        .distinct()
        .toList();
  }

  /** The texts of its other tests, such as prefixes and regular expressions. */
  public List<String> fragments() {
    return numbers.keySet().stream()
        .filter(test -> !isOfWholeNames(test) && !isOfKind(test))
        .flatMap(NameTests::texts)
        .distinct()
        .toList();
  }

  /**
   * Whether the predicate only ever compares a whole name with fixed texts, or with the other end
   * for equality. Otherwise its texts do not show which names it singles out.
   */
  public boolean areTraceable() {
    return isTraceable(formula);
  }

  /** Whether a name that passes some test may thereby fail the predicate. */
  public boolean areNegated() {
    return nodes(formula)
        .filter(
            it ->
                it instanceof Formula.Not
                    || it instanceof Formula.Xor
                    || it instanceof Formula.Choice)
        .flatMap(NameTests::nodes)
        .anyMatch(NameTests::isEnd);
  }

  private static boolean isTraceable(FormulaNode node) {
    return switch (node) {
      case Formula.Related it
          when (isEnd(it.left()) && it.right() instanceof StringExpr.Literal)
              || (isEnd(it.right())
                  && it.left() instanceof StringExpr.Literal
                  && (isOfWholeNames(it) || isBound(it)))
              || (isEnd(it.left()) && isEnd(it.right()) && isOfWholeNames(it)) ->
          true;
      case Formula.OneOf it when isEnd(it.text()) -> true;
      case Formula.Matches it when isEnd(it.text()) -> true;
      default -> !isEnd(node) && FormulaTree.of(node).stream().allMatch(NameTests::isTraceable);
    };
  }

  private static boolean isEnd(FormulaNode node) {
    return node instanceof StringExpr.Field && ENDS.containsAll(LinkColumn.readBy(node));
  }

  /** For each of those names, a bit for each test that is true of it. */
  public List<BitSet> outcomes(List<String> names) {
    List<LinkPredicate> tests = numbers.keySet().stream().map(LinkPredicate::of).toList();
    var outcomes = new ArrayList<BitSet>();
    var builder = new ChunkBuilder();
    for (String name : names) {
      builder.add(new Link(name, name, Instant.EPOCH, "-", List.of()));
      outcomes.add(new BitSet());
      if (builder.isFull() || outcomes.size() == names.size()) {
        Chunk chunk = builder.take();
        int first = outcomes.size() - chunk.size();
        for (int test = 0; test < tests.size(); test++) {
          for (int row : tests.get(test).matches(chunk).stream().toArray()) {
            outcomes.get(first + row).set(test);
          }
        }
      }
    }
    return outcomes;
  }

  /**
   * Whether a name with the second {@link #outcomes} escapes a test that singles out one with the
   * first. A test for a whole kind, such as all domains, singles out none. A bound of a range
   * singles out the names on either side, since {@code a <= b} is compiled as {@code !(b < a)}.
   */
  public boolean escapes(BitSet old, BitSet renamed) {
    return numbers.entrySet().stream()
        .anyMatch(
            test ->
                old.get(test.getValue()) != renamed.get(test.getValue())
                    && (old.get(test.getValue()) || isBound(test.getKey()))
                    && !isOfKind(test.getKey()));
  }

  /** False only if a name with those outcomes {@link #escapes} under no new name. */
  public boolean mayEscape(BitSet old) {
    return !old.isEmpty() || numbers.keySet().stream().anyMatch(NameTests::isBound);
  }

  /** True only if no link's match depends on which of two names, with those outcomes, it has. */
  public boolean treatsAlike(BitSet one, BitSet other) {
    return alike.computeIfAbsent(
        List.of(one, other),
        _ ->
            ENDS.stream()
                .allMatch(end -> areEquivalent(given(end, one), given(end, other), MAX_CASES)));
  }

  private Formula given(LinkColumn end, BitSet outcomes) {
    return simplified(
        formula,
        part -> {
          Integer number = isNameTest(part) ? numbers.get(part) : null;
          return number != null && LinkColumn.readBy(part).contains(end)
              ? new Formula.Constant(outcomes.get(number))
              : part;
        });
  }

  /** Tries both values of each condition in turn, as if none depended on another. */
  private static boolean areEquivalent(Formula one, Formula other, int cases) {
    if (one.equals(other)) {
      return true;
    }
    Formula condition = firstCondition(one instanceof Formula.Constant ? other : one);
    return cases > 1
        && !(condition instanceof Formula.Constant)
        && Stream.of(true, false)
            .<UnaryOperator<Formula>>map(
                value -> part -> part.equals(condition) ? new Formula.Constant(value) : part)
            .allMatch(
                fix -> areEquivalent(simplified(one, fix), simplified(other, fix), cases / 2));
  }

  private static Formula firstCondition(Formula formula) {
    return FormulaTree.of(formula).stream().findFirst().orElse(null) instanceof Formula operand
        ? firstCondition(operand)
        : formula;
  }

  private static Formula simplified(Formula formula, UnaryOperator<Formula> replacement) {
    return new FormulaRewriter(part -> replacement.apply(folded(part)), number -> number)
        .rewrite(formula);
  }

  private static Formula folded(Formula formula) {
    return switch (formula) {
      case Formula.Not not -> BooleanSimplifier.not(not.operand());
      case Formula.And and -> BooleanSimplifier.and(and.operands());
      case Formula.Or or -> BooleanSimplifier.or(or.operands());
      case Formula.Xor xor -> BooleanSimplifier.xor(xor.left(), xor.right());
      case Formula.Choice(Formula.Constant(boolean value), Formula then, Formula otherwise) ->
          value ? then : otherwise;
      default -> formula;
    };
  }

  private static boolean isNameTest(FormulaNode node) {
    return (node instanceof Formula.Related
            || node instanceof Formula.OneOf
            || node instanceof Formula.Matches)
        && nodes(node).noneMatch(StringExpr.Tag.class::isInstance)
        && ENDS.stream().anyMatch(end -> LinkColumn.readBy(node).equals(Set.of(end)));
  }

  private static boolean isOfWholeNames(Formula test) {
    return test instanceof Formula.OneOf
        || (test instanceof Formula.Related it && it.relation() == Formula.Relation.EQUALS);
  }

  private static boolean isBound(Formula test) {
    return test instanceof Formula.Related it && it.relation() == Formula.Relation.SORTS_BEFORE;
  }

  private static boolean isOfKind(Formula test) {
    return !isOfWholeNames(test) && texts(test).allMatch(text -> text.matches("\\^?[a-z]+:"));
  }

  static Stream<String> texts(Formula test) {
    return nodes(test)
        .flatMap(
            node ->
                switch (node) {
                  case StringExpr.Literal literal -> Stream.of(literal.value());
                  case Formula.OneOf oneOf -> oneOf.words().stream();
                  case Formula.Matches matches -> Stream.of(matches.regex());
                  default -> Stream.empty();
                });
  }

  private static Stream<FormulaNode> nodes(FormulaNode node) {
    return Stream.concat(Stream.of(node), FormulaTree.of(node).stream().flatMap(NameTests::nodes));
  }
}
