package io.ringstream.predicate.eval;

import io.ringstream.predicate.Formula;
import io.ringstream.predicate.FormulaNode;
import io.ringstream.predicate.FormulaTree;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.StringExpr;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tags, and the tests of tags, that may keep a link from matching a predicate. Every test
 * that compares a tag with some spelled text is found, whatever its form.
 */
public final class SparedTags {
  private static final StringExpr TAG = new StringExpr.Tag(0);

  private static final Formula NO_LINK = new Formula.Constant(false);

  private final Set<Spared> found = new LinkedHashSet<>();

  /**
   * A tag or a pattern, as a predicate spells it.
   *
   * @param tag null for a pattern
   * @param words such as: the tag "incident-7"
   * @param isOnLink true of the links that have such a tag, or of none if no link could show that
   *     the test is spelled right
   */
  public record Spared(@Nullable String tag, String words, Formula isOnLink) {
    public boolean isOneOf(Set<String> tags) {
      return tag != null
          ? tags.contains(tag)
          : isDeclarable() && tags.stream().anyMatch(each -> TagEffect.of(isOnLink, each).mayAdd());
    }

    /** What is wrong if no link has it, and what to do. It follows the word "spares". */
    public String complaint() {
      if (isOnLink.equals(NO_LINK)) {
        return words
            + ", whose spelling cannot be checked. Nothing was changed. Name the tags, as in t in [\"a\", \"b\"] or t.startsWith(\"a\").";
      }
      return words
          + ", which no stored link has. Nothing was changed. Correct the spelling, or "
          + (isDeclarable()
              ? "declare a tag that is not in use yet with \"ringstream tag known --add TAG\"."
              : "use a prefix, as in t.startsWith(\"a\").");
    }

    /** A declared tag says nothing of a test that also reads the link's other fields. */
    private boolean isDeclarable() {
      return LinkColumn.readBy(isOnLink).equals(Set.of(LinkColumn.TAGS));
    }
  }

  private SparedTags() {}

  public static List<Spared> in(Formula drop) {
    var tags = new SparedTags();
    tags.walk(drop, 1);
    return List.copyOf(tags.found);
  }

  /** {@code sign} is 1 if the predicate can only rise with the term, -1 if only fall, or else 0. */
  private void walk(FormulaNode term, int sign) {
    switch (term) {
      case Formula.Not not -> walk(not.operand(), -sign);
      case Formula.Less less -> {
        walk(less.left(), -sign);
        walk(less.right(), sign);
      }
      case Formula.Equal(IntExpr.TagCount count, IntExpr.Whole(long value)) when value == 0 ->
          walk(count, -sign);
      case Formula.Choice choice -> {
        walk(choice.condition(), 0);
        walk(choice.then(), sign);
        walk(choice.otherwise(), sign);
      }
      case Formula.And _, Formula.Or _, IntExpr.Count _, IntExpr.TagCount _ ->
          FormulaTree.of(term).forEach(part -> walk(part, sign));
      default -> {
        // A wrong bound of a range can let more links match, on whichever side it stands.
        if (sign <= 0 || isOrdering(term)) {
          collect(term);
        }
        FormulaTree.of(term).forEach(part -> walk(part, 0));
      }
    }
  }

  private void collect(FormulaNode test) {
    switch (test) {
      case Formula.Related it when isOrdering(it) -> addUnresolved(it, null);
      case Formula.OneOf oneOf when isTag(oneOf.text()) -> oneOf.words().forEach(this::addTag);
      case Formula.Related(StringExpr left, Formula.Relation relation, StringExpr.Literal right)
          when isTag(left) ->
          addRelated(relation, right);
      case Formula.Related(StringExpr.Literal left, Formula.Relation relation, StringExpr right)
          when isTag(right) && relation == Formula.Relation.EQUALS ->
          addRelated(relation, left);
      case Formula.Matches it when isTag(it.text()) -> {
        // Stored classes may be known by their places in the text.
        for (String regex :
            it.classes().isEmpty() ? RegexBranches.of(it.regex()) : List.of(it.regex())) {
          add(
              null,
              "a tag that matches \"" + regex + "\"",
              new Formula.Matches(TAG, regex, it.classes(), it.guarded()));
        }
      }
      case Formula.OneOf it ->
          it.words().stream()
              .map(word -> new Formula.OneOf(it.text(), List.of(word)))
              .forEach(one -> addUnresolved(one, new Formula.OneOf(onTag(it.text()), one.words())));
      case Formula.Matches it ->
          addUnresolved(
              it, new Formula.Matches(onTag(it.text()), it.regex(), it.classes(), it.guarded()));
      case Formula.Related it -> {
        // In "a,b".contains(t), a link with the tag a would vouch for b.
        boolean mayBeList =
            it.relation() != Formula.Relation.EQUALS
                && parts(it.right()).anyMatch(SparedTags::isTag);
        addUnresolved(
            it,
            mayBeList
                ? null
                : new Formula.Related(onTag(it.left()), it.relation(), onTag(it.right())));
      }
      default -> {}
    }
  }

  /**
   * Adds a test that names no tag or pattern, if it compares a tag with spelled text.
   *
   * @param ofOneTag the same test of {@link #TAG}, or null if its being true would prove nothing
   */
  private void addUnresolved(Formula test, @Nullable Formula ofOneTag) {
    List<StringExpr> parts = FormulaTree.of(test).stream().flatMap(SparedTags::parts).toList();
    long tags = parts.stream().filter(SparedTags::isTag).distinct().count();
    List<String> texts = NameTests.texts(test).map(text -> '"' + text + '"').toList();
    if (tags > 0 && !texts.isEmpty()) {
      String words = "a tag that is compared with " + String.join(" and ", texts);
      if (ofOneTag == null || tags > 1) {
        found.add(new Spared(null, words, NO_LINK));
      } else {
        add(null, words, ofOneTag);
      }
    }
  }

  private static Stream<StringExpr> parts(FormulaNode text) {
    return text instanceof StringExpr.Joined joined
        ? joined.parts().stream().flatMap(SparedTags::parts)
        : Stream.of((StringExpr) text);
  }

  private static StringExpr onTag(StringExpr text) {
    return new StringExpr.Joined(parts(text).map(part -> isTag(part) ? TAG : part).toList());
  }

  private static boolean isOrdering(FormulaNode test) {
    return test instanceof Formula.Related it
        && (it.relation() == Formula.Relation.SORTS_BEFORE
            || it.relation() == Formula.Relation.PRECEDES);
  }

  private void addRelated(Formula.Relation relation, StringExpr.Literal word) {
    if (relation == Formula.Relation.EQUALS) {
      addTag(word.value());
    } else {
      String verb = relation.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      add(
          null,
          "a tag that " + verb + " \"" + word.value() + "\"",
          new Formula.Related(TAG, relation, word));
    }
  }

  private void addTag(String tag) {
    add(tag, "the tag \"" + tag + "\"", new Formula.OneOf(TAG, List.of(tag)));
  }

  private void add(@Nullable String tag, String words, Formula test) {
    var isOnLink = new Formula.Less(new IntExpr.Whole(0), new IntExpr.TagCount(0, test));
    found.add(new Spared(tag, words, isOnLink));
  }

  private static boolean isTag(StringExpr text) {
    return text instanceof StringExpr.Tag || text instanceof StringExpr.TagAt;
  }
}
