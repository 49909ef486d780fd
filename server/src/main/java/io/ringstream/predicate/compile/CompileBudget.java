package io.ringstream.predicate.compile;

import dev.cel.common.values.CelByteString;
import io.ringstream.api.Link;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.FormulaNode;
import io.ringstream.predicate.FormulaTree;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.StringExpr;
import io.ringstream.predicate.Utf8Slice;
import io.ringstream.predicate.ZoneOffsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one predicate may cost to compile, to keep and to run. A short expression can double its
 * size with every loop, so each value is weighed as soon as it is made.
 */
public final class CompileBudget {
  /** One pass over this many bytes of a text, at its maximum length, counts as one step. */
  static final int BYTES_PER_STEP = 32;

  private static final int CHARS_PER_NODE = 16;
  private static final int MAX_NODES = 10_000;
  private static final int MAX_DEPTH = 100;
  private static final int MAX_STEPS_PER_LINK = 10_000;
  private static final int STEPS_PER_VALUE = 20;
  private static final long MAX_COMPILE_STEPS = 1_000_000;

  private long compileSteps;

  SymbolicValue admit(SymbolicValue value) {
    long nodes = nodes(value, 0);
    if (nodes > MAX_NODES) {
      throw new UnsupportedExpression(
          "This is too large. Split the job into several smaller ones.");
    }
    spend(STEPS_PER_VALUE + nodes);
    return value;
  }

  void spend(long steps) {
    compileSteps += steps;
    if (compileSteps > MAX_COMPILE_STEPS) {
      throw new UnsupportedExpression(
          "This takes too long to compile. Use fewer loops, or shorter lists.");
    }
  }

  static void requireCheapToRun(Formula formula) {
    if (stepsPerLink(formula) > MAX_STEPS_PER_LINK) {
      throw new UnsupportedExpression(
          "This costs too much for each link. Use fewer regular expressions and searches of tags,"
              + " or test against a list with in.");
    }
  }

  public static long stepsPerLink(FormulaNode term) {
    long within = FormulaTree.of(term).stream().mapToLong(CompileBudget::stepsPerLink).sum();
    return switch (term) {
      case IntExpr.TagCount _ -> Math.min(Link.MAX_TAGS * within, Integer.MAX_VALUE);
      case Formula.Matches matches ->
          within + RegexValidator.steps(matches.regex(), maxBytes(matches.text()));
      case Formula.Related(StringExpr left, Formula.Relation relation, _)
          when relation == Formula.Relation.CONTAINS ->
          1 + within + maxBytes(left) / BYTES_PER_STEP;
      case StringExpr.Literal literal -> 1 + literal.value().length() / CHARS_PER_NODE;
      case StringExpr.Joined _ -> within;
      default -> 1 + within;
    };
  }

  private static long maxBytes(StringExpr text) {
    return switch (text) {
      case StringExpr.Literal literal -> Utf8Slice.of(literal.value()).length();
      case StringExpr.Tag _, StringExpr.TagAt _ -> Link.MAX_TAG_BYTES;
      case StringExpr.Joined joined ->
          joined.parts().stream().mapToLong(CompileBudget::maxBytes).sum();
      case StringExpr.Field field ->
          switch (field.name()) {
            case SRC, DST -> Link.MAX_NAME_BYTES;
            case SENSOR -> Link.MAX_SENSOR_BYTES;
            case KIND -> Link.MAX_KIND_BYTES;
            case SENDER -> Link.MAX_SENDER_BYTES;
          };
    };
  }

  private long nodes(Object part, int depth) {
    if (depth > MAX_DEPTH) {
      throw new UnsupportedExpression("This is nested too deeply. Flatten it with && and ||.");
    }
    long nodes =
        switch (part) {
          case String text -> 1 + text.length() / CHARS_PER_NODE;
          case IntExpr.TimePart time -> nodes(time.offsets());
          case IntExpr.ReceivedPart received -> nodes(received.offsets());
          case Formula.Matches matches ->
              1 + matches.classes().values().stream().mapToLong(List::size).sum() / CHARS_PER_NODE;
          case CelByteString bytes -> 1 + bytes.size() / CHARS_PER_NODE;
          default -> 1;
        };
    for (Object inner : within(part)) {
      if (nodes <= MAX_NODES) {
        nodes += nodes(inner, depth + 1);
      }
    }
    return nodes;
  }

  /** Two changes of offset take about as many bytes as one node. */
  private static long nodes(@Nullable ZoneOffsets zone) {
    return zone == null ? 1 : 1 + zone.changes().size() / 2 + 4L * zone.yearly().size();
  }

  private static Collection<?> within(Object part) {
    return switch (part) {
      case SymbolicValue.Known known -> List.of(known.constant());
      case SymbolicValue.Varying varying -> List.of(varying.term());
      case SymbolicValue.Items items -> items.values();
      case SymbolicValue.Filtered filtered -> List.of(filtered.size());
      case SymbolicValue.Branch branch ->
          List.of(branch.condition(), branch.then(), branch.otherwise());
      case StringExpr.Literal literal -> List.of(literal.value());
      case Formula.OneOf oneOf -> List.of(oneOf.text(), oneOf.words());
      case Formula.Matches matches -> List.of(matches.text(), matches.regex());
      case FormulaNode term -> FormulaTree.of(term);
      case Map<?, ?> map -> List.of(map.keySet(), map.values());
      case Collection<?> collection -> collection;
      default -> List.of();
    };
  }
}
