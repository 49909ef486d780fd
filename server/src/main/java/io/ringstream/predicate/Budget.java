package io.ringstream.predicate;

import dev.cel.common.values.CelByteString;
import io.ringstream.api.Link;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * What one predicate may cost to compile, to keep and to run. A short expression can double its
 * size with every loop, so each value is weighed as soon as it is made.
 */
final class Budget {
  /** Going once through so much of a text, at its longest, counts as a step. */
  static final int BYTES_PER_STEP = 32;

  private static final int CHARS_PER_NODE = 16;
  private static final int MAX_NODES = 10_000;
  private static final int MAX_DEPTH = 100;
  private static final int MAX_STEPS_PER_LINK = 10_000;
  private static final int STEPS_PER_VALUE = 20;
  private static final long MAX_COMPILE_STEPS = 1_000_000;

  private long compileSteps;

  Value admit(Value value) {
    long nodes = nodes(value, 0);
    if (nodes > MAX_NODES) {
      throw new Objection("This is too large. Split the order into several smaller ones.");
    }
    spend(STEPS_PER_VALUE + nodes);
    return value;
  }

  void spend(long steps) {
    compileSteps += steps;
    if (compileSteps > MAX_COMPILE_STEPS) {
      throw new Objection("This takes too long to compile. Use fewer loops, or shorter lists.");
    }
  }

  static void requireCheapToRun(Formula formula) {
    if (stepsPerLink(formula) > MAX_STEPS_PER_LINK) {
      throw new Objection(
          "This costs too much for each link. Use fewer regular expressions and searches of tags,"
              + " or test against a list with in.");
    }
  }

  static long stepsPerLink(Term term) {
    long within = Subterms.of(term).stream().mapToLong(Budget::stepsPerLink).sum();
    return switch (term) {
      case Quantity.TagCount _ -> Math.min(Link.MAX_TAGS * within, Integer.MAX_VALUE);
      case Formula.Matches matches ->
          within + Regexes.steps(matches.regex(), maxBytes(matches.text()));
      case Formula.Related(Text left, Formula.Relation relation, _)
          when relation == Formula.Relation.CONTAINS ->
          1 + within + maxBytes(left) / BYTES_PER_STEP;
      case Text.Literal literal -> 1 + literal.value().length() / CHARS_PER_NODE;
      case Text.Joined _ -> within;
      default -> 1 + within;
    };
  }

  private static long maxBytes(Text text) {
    return switch (text) {
      case Text.Literal literal -> Utf8.of(literal.value()).length();
      case Text.Tag _, Text.TagAt _ -> Link.MAX_TAG_BYTES;
      case Text.Joined joined -> joined.parts().stream().mapToLong(Budget::maxBytes).sum();
      case Text.Field field ->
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
      throw new Objection("This is nested too deeply. Flatten it with && and ||.");
    }
    long nodes =
        switch (part) {
          case String text -> 1 + text.length() / CHARS_PER_NODE;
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

  private static Collection<?> within(Object part) {
    return switch (part) {
      case Value.Known known -> List.of(known.constant());
      case Value.Varying varying -> List.of(varying.term());
      case Value.Items items -> items.values();
      case Value.Filtered filtered -> List.of(filtered.size());
      case Value.Branch branch -> List.of(branch.condition(), branch.then(), branch.otherwise());
      case Text.Literal literal -> List.of(literal.value());
      case Formula.OneOf oneOf -> List.of(oneOf.text(), oneOf.words());
      case Formula.Matches matches -> List.of(matches.text(), matches.regex());
      case Term term -> Subterms.of(term);
      case Map<?, ?> map -> List.of(map.keySet(), map.values());
      case Collection<?> collection -> collection;
      default -> List.of();
    };
  }
}
