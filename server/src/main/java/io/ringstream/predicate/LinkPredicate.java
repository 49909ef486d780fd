package io.ringstream.predicate;

import com.google.common.base.Suppliers;
import io.ringstream.link.Chunk;
import java.util.BitSet;
import java.util.function.Supplier;

/** A {@link Formula} made ready to run. Immutable and thread-safe; make one and keep it. */
public final class LinkPredicate {
  private final Formula formula;
  private final Supplier<Selector> selector;
  private final boolean readsTags;

  private LinkPredicate(Formula formula) {
    this.formula = formula;
    this.selector = Suppliers.memoize(() -> Selector.of(formula));
    this.readsTags = Column.readBy(formula).contains(Column.TAGS);
  }

  public static LinkPredicate of(Formula formula) {
    return new LinkPredicate(formula);
  }

  /** What it costs for one link with the longest names, in steps such as one comparison. */
  public static long stepsPerLink(Formula formula) {
    return Budget.stepsPerLink(formula);
  }

  /** The rows of which the predicate is true, in a set that is the caller's to change. */
  public BitSet matches(Chunk chunk) {
    var rows = new BitSet(chunk.size());
    rows.set(0, chunk.size());
    return selector.get().select(chunk, rows);
  }

  /** What is sure of any links whose times lie in this range, both ends included. */
  public Verdict over(long earliestMillis, long latestMillis) {
    return new TimeRange(earliestMillis, latestMillis).judge(formula);
  }

  /** If false, no tagging can change which links match. */
  public boolean readsTags() {
    return readsTags;
  }

  private record TimeRange(long earliestMillis, long latestMillis) {
    Verdict judge(Formula formula) {
      return switch (formula) {
        case Formula.Constant constant -> Verdict.of(constant.value());
        case Formula.Before before -> before(before.millis());
        case Formula.Not not -> judge(not.operand()).not();
        case Formula.And and ->
            and.operands().stream().map(this::judge).reduce(Verdict.ALL, Verdict::and);
        case Formula.Or or ->
            or.operands().stream().map(this::judge).reduce(Verdict.NONE, Verdict::or);
        case Formula.Xor xor -> judge(xor.left()).xor(judge(xor.right()));
        case Formula.Choice choice ->
            judge(choice.condition()).choose(judge(choice.then()), judge(choice.otherwise()));
        default -> Verdict.SOME;
      };
    }

    private Verdict before(long millis) {
      if (latestMillis < millis) {
        return Verdict.ALL;
      }
      return earliestMillis < millis ? Verdict.SOME : Verdict.NONE;
    }
  }
}
