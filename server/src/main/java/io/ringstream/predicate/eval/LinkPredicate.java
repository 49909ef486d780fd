package io.ringstream.predicate.eval;

import com.google.common.base.Suppliers;
import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.FormulaNode;
import io.ringstream.predicate.FormulaTree;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.StringExpr;
import io.ringstream.predicate.compile.CompileBudget;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A {@link io.ringstream.predicate.Formula} made ready to run. Immutable and thread-safe; make one
 * and keep it.
 */
public final class LinkPredicate {
  private final Formula formula;
  private final Supplier<VectorEvaluator> selector;
  private final Supplier<Long> steps;
  private final boolean readsTags;

  private LinkPredicate(Formula formula) {
    this.formula = formula;
    this.selector = Suppliers.memoize(() -> VectorEvaluator.of(formula));
    this.steps = Suppliers.memoize(() -> stepsPerLink(formula));
    this.readsTags = LinkColumn.readBy(formula).contains(LinkColumn.TAGS);
  }

  public static LinkPredicate of(Formula formula) {
    return new LinkPredicate(formula);
  }

  /** What it costs for one link with the longest names, in steps such as one comparison. */
  public static long stepsPerLink(Formula formula) {
    return CompileBudget.stepsPerLink(formula);
  }

  /**
   * What it costs for one of those links, which taggings may have given far more tags than usual.
   */
  public long stepsPerLinkOf(Chunk chunk) {
    int tags = readsTags ? chunk.tagSets().stream().mapToInt(List::size).max().orElse(0) : 0;
    return steps.get() * Math.max(1, Math.ceilDiv(tags, Link.MAX_TAGS));
  }

  /** What it costs for one link with the longest names. */
  public long steps() {
    return steps.get();
  }

  /** The rows of which the predicate is true, in a set that is the caller's to change. */
  public BitSet matches(Chunk chunk) {
    var rows = new BitSet(chunk.size());
    rows.set(0, chunk.size());
    return selector.get().select(chunk, rows);
  }

  /** Those of {@code rows} of which the predicate is true, in a new set. */
  public BitSet matchesAmong(Chunk chunk, BitSet rows) {
    return selector.get().select(chunk, rows);
  }

  /** What is sure of any links whose times lie in this range, both ends included. */
  public RangeMatch over(long earliestMillis, long latestMillis) {
    return new TimeRange(earliestMillis, latestMillis).judge(formula);
  }

  /** True only if all links with the same source and destination in this range match alike. */
  public boolean dependsOnlyOnNames(long earliestMillis, long latestMillis) {
    return new TimeRange(earliestMillis, latestMillis).dependsOnlyOnNames(formula);
  }

  /** Returns whether the predicate reads tags. If not, no tagging can change which links match. */
  public boolean readsTags() {
    return readsTags;
  }

  /** False only if adding that tag to a link surely does not change whether the link matches. */
  public static boolean mayDependOnTag(FormulaNode term, String tag) {
    return switch (term) {
      case IntExpr.TagCount count -> !isFalseOf(count.where(), count.variable(), tag);
      case StringExpr.TagAt _ -> true;
      default -> FormulaTree.of(term).stream().anyMatch(part -> mayDependOnTag(part, tag));
    };
  }

  private static boolean isFalseOf(Formula where, int variable, String tag) {
    var each = new StringExpr.Tag(variable);
    return switch (where) {
      case Formula.Related(
              StringExpr left,
              Formula.Relation relation,
              StringExpr.Literal(String word)) ->
          left.equals(each) && relation == Formula.Relation.EQUALS && !word.equals(tag);
      case Formula.OneOf oneOf -> oneOf.text().equals(each) && !oneOf.words().contains(tag);
      default -> false;
    };
  }

  private record TimeRange(long earliestMillis, long latestMillis) {
    RangeMatch judge(Formula formula) {
      return switch (formula) {
        case Formula.Constant constant -> RangeMatch.of(constant.value());
        case Formula.Before before -> before(before.millis());
        case Formula.Not not -> judge(not.operand()).not();
        case Formula.And and ->
            and.operands().stream().map(this::judge).reduce(RangeMatch.ALL, RangeMatch::and);
        case Formula.Or or ->
            or.operands().stream().map(this::judge).reduce(RangeMatch.NONE, RangeMatch::or);
        case Formula.Xor xor -> judge(xor.left()).xor(judge(xor.right()));
        case Formula.Choice choice ->
            judge(choice.condition()).choose(judge(choice.then()), judge(choice.otherwise()));
        default -> RangeMatch.SOME;
      };
    }

    boolean dependsOnlyOnNames(Formula formula) {
      return judge(formula) != RangeMatch.SOME
          || switch (formula) {
            case Formula.Not not -> dependsOnlyOnNames(not.operand());
            case Formula.And and -> and.operands().stream().allMatch(this::dependsOnlyOnNames);
            case Formula.Or or -> or.operands().stream().allMatch(this::dependsOnlyOnNames);
            default ->
                Set.of(LinkColumn.SRC, LinkColumn.DST).containsAll(LinkColumn.readBy(formula));
          };
    }

    private RangeMatch before(long millis) {
      if (latestMillis < millis) {
        return RangeMatch.ALL;
      }
      return earliestMillis < millis ? RangeMatch.SOME : RangeMatch.NONE;
    }
  }
}
