package io.ringstream.predicate.eval;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class RegexPrefilterTest {
  @Property(tries = 20_000)
  void everyMatchContainsIt(@ForAll("regexes") String regex, @ForAll("texts") List<String> texts) {
    Pattern pattern = Pattern.compile(regex);
    String required = RegexPrefilter.of(regex);

    assertThat(texts).allMatch(text -> text.contains(required) || !pattern.matcher(text).find());
  }

  @Example
  void isTheLongestRunThatNothingMakesOptional() {
    assertThat(RegexPrefilter.of("^host:10\\.1\\.\\d+")).isEqualTo("host:10.1.");
    assertThat(RegexPrefilter.of("(?:first|second)[a-z|]{2}\\.examples?$")).isEqualTo(".example");
    assertThat(RegexPrefilter.of("first|second")).isEmpty();
    assertThat(RegexPrefilter.of("(?i)host")).isEmpty();
  }

  @Provide
  Arbitrary<String> regexes() {
    String pieces =
        "a a a b b é 😀 . ^ $ * + ? {0} {0,1} {1,} { } ( ) (a|b) (?: (?i) | [ ] [^ - [ab] []a]"
            + " [[:alpha:]] \\. \\] \\[ \\( \\| \\\\ \\d \\b \\x61 \\141 \\pL \\Q \\E";
    return joined(Arbitraries.of(pieces.split(" ")), 7).filter(RegexPrefilterTest::isValid);
  }

  @Provide
  Arbitrary<List<String>> texts() {
    return joined(Arbitraries.of("a a b b A é 😀 . ] [ { } - 1 \\".split(" ")), 4)
        .list()
        .ofSize(30);
  }

  private static Arbitrary<String> joined(Arbitrary<String> pieces, int most) {
    return pieces.list().ofMaxSize(most).map(list -> String.join("", list));
  }

  private static boolean isValid(String regex) {
    // RE2/J never returns from folding the case of such a range, and nodes refuse it.
    if (regex.contains("(?i)") && regex.contains("-😀")) {
      return false;
    }
    try {
      Pattern.compile(regex);
      return true;
    } catch (PatternSyntaxException invalid) {
      return false;
    }
  }
}
