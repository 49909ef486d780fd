package io.ringstream.predicate.compile;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.LinkPredicate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares {@code matches} with a second engine, the JDK's. */
class PatternMeaningTest {
  private static final List<String> ATOMS =
      List.of(
          ("a a A A b B 1 [Aa] [aA] [Bb] [A] [a] [ab] [^a] [A-B] (?i:a) (?i:A) (?i:ab) (?i:[ab])"
                  + " \\d \\D \\w \\x41 . \\| [|] [a|] \\Q|\\E \\QA\\E \\QbA\\E \\x{41} [A-A]")
              .split(" "));
  private static final List<String> REPEATS = List.of("", "", "", "", "", "?", "*", "+", "{2}");
  private static final List<String> NAMES = names();
  private static final Chunk LINKS = linksFrom(NAMES);

  private final Random random = new Random(1);

  @Test
  void randomAlternationsAndClassesMeanWhatAnotherEngineSays() {
    for (int i = 0; i < Integer.getInteger("patterns", 3_000); i++) {
      assertSameMeaning(
          oneOf(List.of("^(%s)$", "^(?:%s)$", "^(?i:%s)$", "%s")).formatted(alternation(1)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "^(A|[aA]b)$",
        "^([Aa]\\d|A[b|])$",
        "^(?:(?:a|A)b+|A\\d)$",
        "^(?<Name>A|[aA]\\Bb)$"
      })
  void aLetterIsNotTakenForTheSameInBothCases(String regex) {
    assertSameMeaning(regex);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          \\p{Cyrillic};      \\p{IsCyrillic}
          \\p{^Han};          \\P{IsHan}
          \\P{^Greek};        \\p{IsGreek}
          \\pL;               \\p{L}
          \\p{So};            \\p{So}
          [\\pN\\PL-];        [\\p{N}\\P{L}-]
          [^\\p{Lu}\\pM];     [^\\p{Lu}\\p{M}]
          [\\\\pL]|\\Q\\pL\\E; [\\\\pL]
          (?i)\\p{Cyrillic};   \\p{IsCyrillic}
          (?i)[^\\pL\\d_];     [^\\p{L}\\d_\\x{345}]
          (?i)[k\\p{Han}-];    [kK\\x{212A}\\p{IsHan}-]
          (?i)[\\W\\p{Han}];   [^\\w\\x{17F}\\x{212A}]
          (?i)\\P{Han};        \\P{IsHan}
          (?i)[^\\pN\\PN]|\\pN; \\p{N}
          (?i:#)|\\p{Lu};      [#\\p{Lu}]
          (?i)#|(?-i)\\p{Ll};  [#\\p{Ll}]
          """)
  void unicodeClassesHaveTheCharactersOfTodaysUnicode(String regex, String inJava) {
    LinkPredicate predicate = LinkPredicate.of(compile(regex));
    List<String> letters =
        IntStream.iterate(0x21, point -> point < 0x32000, point -> point + 5)
            .filter(point -> Character.getType(point) != Character.SURROGATE)
            .mapToObj(Character::toString)
            .toList();
    for (List<String> some : Lists.partition(letters, Chunk.MAX_LINKS)) {
      assertThat(predicate.matches(linksFrom(some)).stream().mapToObj(some::get).toList())
          .isEqualTo(some.stream().filter(Pattern.compile(inJava).asPredicate()).toList());
    }
  }

  @Test
  void soTheyHaveWhereCaseIsIgnored() {
    assertThat(
            LinkPredicate.of(compile("(?i)\\p{Cyrillic}"))
                .matches(linksFrom(List.of("\u1C80")))
                .cardinality())
        .isOne();
    assertThat(matching(compile("^(?i:\\p{Lu})\\p{Lu}$")))
        .containsExactly("aA", "aB", "AA", "AB", "bA", "bB", "BA", "BB");
  }

  @ParameterizedTest
  @ValueSource(strings = {"^host:(%s)$", "^[Hh]ost:(?:%s)$"})
  void aListOfNamesInCapitalsCostsNoMoreThanItDid(String form) {
    String names = IntStream.range(100, 150).mapToObj(i -> "WS-FINANCE-" + i).collect(joining("|"));

    LinkPredicate hold = LinkPredicate.of(compile(form.formatted(names)));

    assertThat(hold.matches(linksFrom(List.of("host:WS-FINANCE-149", "host:x"))).stream())
        .containsExactly(0);
  }

  @Test
  void noAcceptedPatternRunsAsAHugeProgram() {
    for (String regex :
        List.of("(?:A" + "|".repeat(1_900) + "){120}x", "(?:A" + "|A".repeat(50) + "){500}")) {
      assertThat(RegexValidator.compiled((Formula.Matches) compile(regex)).programSize())
          .isLessThan(600);
    }
    assertThatThrownBy(() -> compile("(?:" + "Ab|[Aa]b|".repeat(50) + "c){100}"))
        .hasMessageContaining("too large");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "^(?:dom:)?([A-Za-z0-9]|-|_){1,63}\\|([A-Za-z0-9]|-|_){1,63}$",
        "^(?:A|B|C|D|E|F|G|H|I|J|K|L|M|N|O|P|Q|R|S|T|U|V|W|X|Y|Z|[0-9]){1,99}$"
      })
  void aPatternNearTheLimitsThatVersion02AcceptedStillMeansTheSame(String regex) {
    assertSameMeaning(regex);
  }

  @Test
  void constantsAreMatchedLikeLinks() {
    assertThat(PredicateCompiler.compile("'ab'.matches('^(A|[aA]b)$')", Instant.EPOCH))
        .isEqualTo(new Formula.Constant(true));
  }

  @Test
  void aBarInsideAClassStaysALiteral() {
    assertThat(matching(compile("^(?:[]|]|[[:upper:]|]1|[^]|][(])$")))
        .containsExactlyInAnyOrder("|", "A1", "B1", "|1");
  }

  private static void assertSameMeaning(String regex) {
    assertThat(matching(compile(regex)))
        .as(regex)
        .isEqualTo(NAMES.stream().filter(Pattern.compile(regex).asPredicate()).toList());
  }

  private static Chunk linksFrom(List<String> names) {
    return Chunks.of(
        names.stream().map(src -> new Link(src, "x", Instant.EPOCH, "", List.of())).toList());
  }

  private static Formula compile(String regex) {
    return PredicateCompiler.compile("src.matches(r'" + regex + "')", Instant.EPOCH);
  }

  private static List<String> matching(Formula formula) {
    return LinkPredicate.of(formula).matches(LINKS).stream().mapToObj(NAMES::get).toList();
  }

  private String alternation(int depth) {
    return some(() -> some(() -> atom(depth) + oneOf(REPEATS), ""), "|");
  }

  private String atom(int depth) {
    return depth > 0 && random.nextInt(8) == 0
        ? oneOf(List.of("(", "(?:", "(?:", "(?i:")) + alternation(depth - 1) + ")"
        : oneOf(ATOMS);
  }

  private String some(Supplier<String> part, String between) {
    return Stream.generate(part).limit(random.nextInt(1, 4)).collect(joining(between));
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** All of up to three letters. */
  private static List<String> names() {
    var names = new ArrayList<>(List.of(""));
    for (int i = 0; names.get(i).length() < 3; i++) {
      for (char letter : "aAbB1|".toCharArray()) {
        names.add(names.get(i) + letter);
      }
    }
    return names.subList(1, names.size());
  }
}
