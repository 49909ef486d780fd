package io.ringstream.predicate.eval;

import io.ringstream.api.Link;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.FormulaNode;
import io.ringstream.predicate.FormulaTree;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.StringExpr;
import java.time.Instant;
import java.util.List;

/**
 * What adding one tag to a link can do to a predicate. Each part is false only if that is sure.
 *
 * @param mayAdd a link that did not match may come to match; of a number, it may rise
 * @param mayRemove a link that matched may cease to; of a number, it may fall
 */
public record TagEffect(boolean mayAdd, boolean mayRemove) {
  public static final TagEffect NONE = new TagEffect(false, false);
  public static final TagEffect ANY = new TagEffect(true, true);

  public static TagEffect of(FormulaNode term, String tag) {
    return switch (term) {
      case StringExpr.TagAt _ -> ANY;
      case IntExpr.TagCount count ->
          of(count.where(), tag).or(new TagEffect(mayCount(count, tag), false));
      case Formula.Not not -> of(not.operand(), tag).reversed();
      case Formula.Less less -> of(less.left(), tag).reversed().or(of(less.right(), tag));
      case Formula.Equal(IntExpr.TagCount count, IntExpr.Whole(long value)) when value == 0 ->
          of(count, tag).reversed();
      case Formula.And _, Formula.Or _, IntExpr.Count _ -> ofParts(term, tag);
      case Formula.Choice choice when of(choice.condition(), tag).equals(NONE) ->
          ofParts(term, tag);
      default -> ofParts(term, tag).equals(NONE) ? NONE : ANY;
    };
  }

  private static TagEffect ofParts(FormulaNode term, String tag) {
    return FormulaTree.of(term).stream().map(part -> of(part, tag)).reduce(NONE, TagEffect::or);
  }

  /** A test that reads nothing but the tag is tried on a link with only that tag. */
  private static boolean mayCount(IntExpr.TagCount count, String tag) {
    if (!LinkColumn.readBy(count.where()).isEmpty() || readsOuterTag(count.where(), count)) {
      return true;
    }
    var sample = new ChunkBuilder();
    sample.add(new Link("a", "b", Instant.EPOCH, "", List.of(tag)));
    var isCounted = new Formula.Less(new IntExpr.Whole(0), count);
    return !LinkPredicate.of(isCounted).matches(sample.take()).isEmpty();
  }

  private static boolean readsOuterTag(FormulaNode term, IntExpr.TagCount loop) {
    return term instanceof StringExpr.Tag each
        ? each.variable() != loop.variable()
        : FormulaTree.of(term).stream().anyMatch(part -> readsOuterTag(part, loop));
  }

  private TagEffect reversed() {
    return new TagEffect(/* mayAdd= */ mayRemove, /* mayRemove= */ mayAdd);
  }

  private TagEffect or(TagEffect other) {
    return new TagEffect(mayAdd || other.mayAdd, mayRemove || other.mayRemove);
  }
}
