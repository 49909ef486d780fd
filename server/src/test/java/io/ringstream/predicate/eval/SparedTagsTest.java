package io.ringstream.predicate.eval;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.predicate.compile.PredicateCompiler;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparedTagsTest {
  @ParameterizedTest
  @ValueSource(strings = {"^(case|incidnet)$", "^case$|^incidnet$", "^(?:c(as|xx)e|incident)$"})
  void aMisspelledBranchOfAPatternIsSoughtByItself(String regex) {
    assertThat(sparedBy("!tags.exists(t, t.matches('%s'))".formatted(regex)))
        .filteredOn(tag -> !tag.isOneOf(Set.of("case", "incident")))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"^(c|a|s|e)+$", "^c[|a]se$", "^case\\|?$", "^case$|(?i)x", "^((c|a)|s|e)*$"})
  void whatIsNoChoiceBetweenTagsStaysWhole(String regex) {
    assertThat(RegexBranches.of(regex)).containsExactly(regex);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "!('case' in tags)",
        "src == 'a' && !('case' in tags) && 'noise' in tags",
        "('case' in tags) == false",
        "'case' in tags ? false : src == 'a'",
        "tags.all(t, t != 'case')",
        "!tags.exists(t, 'case' == t)",
        "!tags.exists(t, t in ['case'])",
        "!tags.exists_one(t, t == 'case')",
        "size(tags.filter(t, t == 'case')) == 0",
        "size(tags.filter(t, t == 'case')) < 1",
        "tags != ['case']",
        "!tags.exists(t, t.startsWith('cas'))",
        "!tags.exists(t, t.endsWith('ase'))",
        "!tags.exists(t, t.contains('as'))",
        "!tags.exists(t, t.matches('^c.s+e$'))"
      })
  void everySpellingOfAnExceptionIsFound(String drop) {
    assertThat(sparedBy(drop))
        .isNotEmpty()
        .allMatch(tag -> tag.isOneOf(Set.of("other", "case")))
        .noneMatch(tag -> tag.isOneOf(Set.of("other", "noise")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "src == 'case'",
        "'noise' in tags",
        "size(tags) == 0",
        "!tags.exists(t, t == sensor || size(t) > 3)",
        "tags.exists(t, t == 'noise-' + sensor)",
        "src >= 'a' && !(dst + 'x').contains(src)",
        "tags.exists(t, t.startsWith('noise'))",
        "tags.all(t, t == 'noise')"
      })
  void aTagThatCanOnlyMakeLinksMatchIsNotSpared(String drop) {
    assertThat(sparedBy(drop)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "!tags.exists(t, t == 'case%s' + sensor)",
        "!tags.exists(t, 'case%s' + sensor == t)",
        "!('case%s' + sensor in tags)",
        "tags != ['case%s' + sensor]",
        "!tags.exists(t, t.startsWith('case%s' + sensor))",
        "!tags.exists(t, t + '!' == 'case%s7!')",
        "!tags.exists(t, t + '!' in ['noise!', 'case%s7!'])",
        "!tags.exists(t, (sensor + t).matches('case%s'))"
      })
  void computedTextMustBeTrueOfSomeLink(String drop) {
    assertThat(sparedBy(drop.formatted("-"))).isNotEmpty().allMatch(SparedTagsTest::isOnALink);
    assertThat(sparedBy(drop.formatted("_"))).anyMatch(SparedTagsTest::isMissing);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "!tags.exists(t, 'noise,case_7'.contains(t))",
        "!tags.exists(t, ',noise,case_7,'.contains(',' + t + ','))",
        "!tags.exists(t, t >= 'case_')",
        "!tags.exists(t, t > 'case_')",
        "tags.all(t, t < 'case_')",
        "!tags.exists(t, tags.exists(u, t + u == 'case_7noise'))"
      })
  void noOtherTagVouchesForARangeOrForAListInOneText(String drop) {
    assertThat(sparedBy(drop))
        .singleElement()
        .matches(SparedTagsTest::isMissing)
        .matches(spared -> spared.complaint().contains("cannot be checked"));
  }

  private static boolean isMissing(SparedTags.Spared spared) {
    return !isOnALink(spared) && !spared.isOneOf(Set.of("case-7", "noise"));
  }

  private static boolean isOnALink(SparedTags.Spared spared) {
    var links = new ChunkBuilder();
    links.add(new Link("a", "b", Instant.EPOCH, "7", List.of("case-7", "noise")));
    return !LinkPredicate.of(spared.isOnLink()).matches(links.take()).isEmpty();
  }

  @Test
  void oneRightTagInAListDoesNotVouchForTheOthers() {
    assertThat(sparedBy("!tags.exists(t, t in ['a', 'b'])"))
        .extracting(SparedTags.Spared::tag)
        .containsExactlyInAnyOrder("a", "b");
  }

  private static List<SparedTags.Spared> sparedBy(String drop) {
    return SparedTags.in(PredicateCompiler.compile(drop, Instant.EPOCH));
  }
}
