package io.ringstream.predicate.eval;

import io.ringstream.model.BlockSummaries;
import io.ringstream.model.BlockSummary;
import io.ringstream.model.BlockSummary.Column;
import io.ringstream.model.Chunk;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.FormulaTree;
import io.ringstream.predicate.StringExpr;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tells from their summaries which blocks may have a link that a formula is true of. It errs only
 * towards "may". Names are in no summary, so the caller looks those up. Immutable.
 */
public final class SummaryEvaluator {
  /** Beyond this many lists of names, one lookup serves for all. */
  private static final int MAX_LOOKUPS = 8;

  /** Tests of words get this many steps for one set of blocks. Further ones may be true of any. */
  private static final long MAX_STEPS = 2_000_000;

  private final List<List<String>> names = new ArrayList<>();
  private final UnaryOperator<Chunk> visibleTags;
  private final Part root;

  /** The blocks that may have a link of which some part of the formula is true, and false. */
  private record Outcomes(BitSet mayBeTrue, BitSet mayBeFalse) {
    Outcomes not() {
      return new Outcomes(/* mayBeTrue= */ mayBeFalse, /* mayBeFalse= */ mayBeTrue);
    }

    Outcomes and(Outcomes other) {
      var both = (BitSet) mayBeTrue.clone();
      both.and(other.mayBeTrue);
      var either = (BitSet) mayBeFalse.clone();
      either.or(other.mayBeFalse);
      return new Outcomes(both, either);
    }

    Outcomes or(Outcomes other) {
      return not().and(other.not()).not();
    }

    Outcomes choose(Outcomes then, Outcomes otherwise) {
      return and(then).or(not().and(otherwise));
    }
  }

  private interface Part {
    Outcomes in(Evaluation evaluation);
  }

  /** One look at some blocks. */
  private static final class Evaluation {
    final BlockSummaries blocks;
    final List<BitSet> named;
    final Outcomes unknown;
    final Map<Column, Chunk> samples = new EnumMap<>(Column.class);
    long stepsLeft = MAX_STEPS;

    Evaluation(BlockSummaries blocks, List<BitSet> named) {
      this.blocks = blocks;
      this.named = named;
      var all = new BitSet();
      all.set(0, blocks.size());
      unknown = new Outcomes(all, all);
    }

    Outcomes always() {
      return new Outcomes(unknown.mayBeTrue(), new BitSet());
    }
  }

  /** {@code visibleTags} turns the stored tags of some links into those that the formula sees. */
  public SummaryEvaluator(Formula formula, UnaryOperator<Chunk> visibleTags) {
    this.visibleTags = visibleTags;
    root = partOf(formula, 1);
  }

  /** The lists of names that are to be looked up. */
  public List<List<String>> lookups() {
    return names.size() <= MAX_LOOKUPS
        ? List.copyOf(names)
        : List.of(names.stream().flatMap(List::stream).distinct().toList());
  }

  /**
   * The blocks that may have a matching link.
   *
   * @param named for each of the {@link #lookups}, the blocks that may have one of its names
   */
  public BitSet mayMatch(BlockSummaries blocks, List<BitSet> named) {
    return root.in(new Evaluation(blocks, named)).mayBeTrue();
  }

  /** {@code sign} is 1 if only the part's being true can help the formula, -1 if false, else 0. */
  private Part partOf(Formula formula, int sign) {
    Column column = onlyColumnOf(formula);
    if (column != null) {
      return byWord(column, LinkPredicate.of(formula));
    }
    return switch (formula) {
      case Formula.Constant(boolean value) -> it -> value ? it.always() : it.always().not();
      case Formula.Not not -> {
        Part operand = partOf(not.operand(), -sign);
        yield it -> operand.in(it).not();
      }
      case Formula.And and -> {
        List<Part> parts = partsOf(and, sign);
        yield it -> parts.stream().map(part -> part.in(it)).reduce(it.always(), Outcomes::and);
      }
      case Formula.Or or -> {
        List<Part> parts = partsOf(or, sign);
        yield it -> parts.stream().map(part -> part.in(it)).reduce(it.always().not(), Outcomes::or);
      }
      case Formula.Xor xor -> {
        List<Part> parts = partsOf(xor, 0);
        yield it -> {
          Outcomes right = parts.getLast().in(it);
          return parts.getFirst().in(it).choose(right.not(), right);
        };
      }
      case Formula.Choice choice -> {
        List<Part> parts = partsOf(choice, 0);
        yield it -> parts.get(0).in(it).choose(parts.get(1).in(it), parts.get(2).in(it));
      }
      case Formula.Before(long millis) ->
          it -> before(millis, it.blocks.earliestMillis(), it.blocks.latestMillis());
      case Formula.ReceivedBefore(long millis) ->
          it -> before(millis, it.blocks.firstReceivedMillis(), it.blocks.lastReceivedMillis());
      default -> {
        List<String> required = sign < 0 ? null : namesRequiredBy(formula);
        yield required == null ? it -> it.unknown : byName(required);
      }
    };
  }

  private List<Part> partsOf(Formula formula, int sign) {
    return FormulaTree.of(formula).stream().map(part -> partOf((Formula) part, sign)).toList();
  }

  private Part byName(List<String> required) {
    if (!names.contains(required)) {
      names.add(required);
    }
    int list = names.indexOf(required);
    return it ->
        new Outcomes(it.named.get(names.size() <= MAX_LOOKUPS ? list : 0), it.unknown.mayBeFalse());
  }

  private Part byWord(Column column, LinkPredicate test) {
    return it -> {
      BlockSummaries.Words words = it.blocks.columns().get(column);
      if (words == null) {
        return it.unknown;
      }
      Chunk sample =
          it.samples.computeIfAbsent(
              column, _ -> visibleTags.apply(BlockSummary.linksWith(column, words.distinct())));
      long steps = test.stepsPerLinkOf(sample) * sample.size();
      if (steps > it.stepsLeft) {
        return it.unknown;
      }
      it.stepsLeft -= steps;
      BitSet passing = test.matches(sample);
      BitSet mayBeTrue = words.blocksWithAny(passing);
      passing.flip(0, sample.size());
      return new Outcomes(mayBeTrue, words.blocksWithAny(passing));
    };
  }

  private static Outcomes before(long millis, long[] earliest, long[] latest) {
    var outcomes = new Outcomes(new BitSet(), new BitSet());
    for (int block = 0; block < earliest.length; block++) {
      outcomes.mayBeTrue().set(block, earliest[block] < millis);
      outcomes.mayBeFalse().set(block, latest[block] >= millis);
    }
    return outcomes;
  }

  private static @Nullable Column onlyColumnOf(Formula formula) {
    Set<LinkColumn> columns = LinkColumn.readBy(formula);
    return columns.size() != 1
        ? null
        : switch (columns.iterator().next()) {
          case SENSOR -> Column.SENSOR;
          case KIND -> Column.KIND;
          case SENDER -> Column.SENDER;
          case TAGS -> Column.TAGS;
          case TIME, SRC, DST -> null;
        };
  }

  /** The names of which a link must have one at either end for that test to be true, if any. */
  static @Nullable List<String> namesRequiredBy(Formula test) {
    return switch (test) {
      case Formula.OneOf oneOf when isName(oneOf.text()) -> oneOf.words();
      case Formula.Related(StringExpr end, Formula.Relation relation, StringExpr.Literal name)
          when relation == Formula.Relation.EQUALS && isName(end) ->
          List.of(name.value());
      case Formula.Related(StringExpr.Literal name, Formula.Relation relation, StringExpr end)
          when relation == Formula.Relation.EQUALS && isName(end) ->
          List.of(name.value());
      default -> null;
    };
  }

  private static boolean isName(StringExpr text) {
    return text instanceof StringExpr.Field(StringExpr.Name field)
        && (field == StringExpr.Name.SRC || field == StringExpr.Name.DST);
  }
}
