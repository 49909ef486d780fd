package io.ringstream.predicate.compile;

import static io.ringstream.predicate.Samples.NOW;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.predicate.Formula;
import java.time.Instant;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PredicateCompilerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          ``;                                          1;  Syntax error
          time <;                                      7;  Syntax error
          src;                                         1;  expected type 'bool'
          dyn(1);                                      4;  true or false
          colour == 'red';                             1;  no variable colour
          time < 5;                                    6;  no matching overload
          time < now - duration('30d');                22; duration("720h")
          time < timestamp('2026-01-01');              17; T00:00:00Z
          src == 'a' || 1 / 0 == 1;                    17; cannot be worked out
          10 / size(tags) > 1;                         4;  Division can fail
          tags[0] == 'a';                              5;  Indexing can fail
          {'a': true}[sensor];                         12; Indexing can fail
          int(sensor) > 5;                             4;  Converting
          timestamp(sensor) < now;                     10; Converting
          size(tags.map(t, int(t))) > 0;               21; Converting
          size(src) * 9000000000000000000 > 0;         11; overflow
          (time + duration('1h')).getHours() == 0;     33; with a zone
          time.getHours('Mars/Olympus') == 0;          14; Unknown time zone
          time.getHours(sensor) == 0;                  14; must be a constant
          int(now) - int(time) > 60;                   10; now - time
          src.matches(sensor);                         12; must be a constant
          src.matches('(?=a)');                        12; RE2
          bytes(src) == b'a';                          6;  constants only
          src in ['a', 1];                             5;  needs a string
          tags == dyn({'x': 1});                       6;  needs a list
          size([src] + dyn({'x': 1})) == 2;            12; needs a list
          time == dyn(duration('1s'));                 6;  with a duration
          [time, duration('1s')].exists(x, x > duration('2s')); 36; with a duration
          time + dyn(now) > now;                       6;  neither a timestamp
          [time, 1].exists(x, duration('1s') - x < duration('1s')); 36; neither a timestamp
          """)
  void refusesWithThePlaceAndWhatToDo(String cel, int column, String advice) {
    Refusal refusal = refusalOf(cel);

    assertThat(refusal.detail()).contains(advice);
    assertThat(refusal.where()).isEqualTo(Map.of("line", 1, "column", column));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "duration('1s') - duration('1500ms') == duration('-500ms')",
        "duration('-2s') + duration('1500ms') == duration('-500ms')",
        "now - timestamp('1970-01-01T00:00:00.5Z') == duration('-500ms')",
        "now - timestamp('1970-01-01T00:00:00.5Z') - duration('1s') < duration('0s')",
        "now + duration('-500ms') == timestamp('1969-12-31T23:59:59.5Z')"
      })
  void aNegativeDurationMayHaveAFraction(String cel) {
    assertThat(PredicateCompiler.compile(cel, Instant.EPOCH)).isEqualTo(new Formula.Constant(true));
  }

  @Test
  void countsLinesAndCharacters() {
    assertThat(refusalOf("time < now &&\n'😀' == tags[0]").where())
        .isEqualTo(Map.of("line", 2, "column", 12));
  }

  @ParameterizedTest(name = "{index}: {1}")
  @MethodSource
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void refusesWhatWouldExhaustANode(String cel, String reason) {
    assertThat(refusalOf(cel).detail()).contains(reason);
  }

  static Stream<Arguments> refusesWhatWouldExhaustANode() {
    String tenfold = ".map(x, x+x+x+x+x+x+x+x+x+x)".repeat(6);
    String letters = "\\pL|".repeat(490);
    String forty = IntStream.range(0, 40).boxed().toList().toString();
    String twice = forty + ".exists(i, " + forty + ".exists(j, %s))";
    String seventy = IntStream.range(0, 70).mapToObj(i -> "'x" + i + "'").toList().toString();
    return Stream.of(
        arguments(twice.formatted("src.matches(r'" + letters + "a')"), "too long to compile"),
        arguments(
            seventy + ".exists(s, src.matches(r'" + letters + "' + s))", "too long to compile"),
        arguments(
            twice.formatted("'b'.matches(r'" + "\\pN|".repeat(12) + "a')"), "too long to compile"),
        arguments(seventy + ".exists(s, src.matches(r'\\pL|\\pN|' + s))", "for each link"),
        arguments("src.matches('(?i)[" + "A-\u1BFF".repeat(600) + "]')", "too long to compile"),
        arguments("src.matches('(?:.?){250}!') || dst.matches('(?:.?){250}!')", "for each link"),
        arguments("(src + dst + src).matches('(?:.?){150}!')", "for each link"),
        arguments("src == '" + "a".repeat(40_000) + "'", "size exceeds limit"),
        arguments("(".repeat(5_000) + "true" + ")".repeat(5_000), "recursion limit"),
        arguments("src in [" + "'',".repeat(6_000) + "'']", "limit"),
        arguments("size(['aaaa']" + tenfold + ") == 1", "too large"),
        arguments("size([src]" + tenfold + ") == 1", "too large"),
        arguments("size([src].map(x, {x: x})) == 1", "as a literal"),
        arguments("size([src]" + ".map(x, [x, x])".repeat(30) + ") == 1", "chained too deeply"),
        arguments("[1,2,3,4,5,6,7,8,9].all(x, ".repeat(6) + "x > 0" + ")".repeat(6), "too long"),
        arguments("tags.all(a, tags.all(b, a + b in tags))", "nested too deeply"),
        arguments("tags.all(a, tags.all(b, (a + b).matches('x{100}')))", "for each link"),
        arguments("src.matches('((a{1000}){1000}){1000}')", "too large"),
        arguments("'a'.matches('((a{1000}){1000}){1000}')", "too large"),
        arguments("src.matches('a{1000}b{1000}c{1000}')", "too large"),
        arguments("src.matches(r'(?i)[\\x{80}-\\x{2000}]')", "(?i)"),
        arguments("src.matches('(?i)[a-😀]')", "(?i)"),
        arguments("src.matches('(?si:\u1C80)')", "(?i)"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "10 / 3 == 3 && int('7') == 7 && 2.5 > 2 && 1u < 2u && size(b'ab') == 2",
        "{'a': [1, 2]}['a'][1] == 2 && has({'a': 1}.a) && type(1) == int",
        "[1, 2, 3].filter(n, n % 2 == 1).map(n, string(n)) == ['1', '3']",
        "[0, 1].exists_one(n, n != 0 && 1 / n == 1)",
        "now.getFullYear() == 2026 && 'abc'.matches('b')"
      })
  void constantsMayUseTheRestOfCel(String cel) {
    assertThat(PredicateCompiler.compile(cel, NOW)).isEqualTo(BooleanSimplifier.TRUE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dst.matches(r'(?i)^domain:([a-z0-9-]+\\.)*(akamai|cloudfront|fastly|edgekey)\\.(net|com)$')",
        "src.matches(r'^account:\\pL[\\pL\\pN._-]{1,63}@') && dst.matches(r'^host:(\\d{1,3}\\.){3}\\d+$')",
        "tags.exists(t, t.matches(r'^(incident|case|legal-hold)-[0-9]{4}-[0-9a-f]{8}$'))"
      })
  void acceptsThePatternsThatAnalystsWrite(String cel) {
    assertThat(PredicateCompiler.compile(cel, NOW)).isNotInstanceOf(Formula.Constant.class);
  }

  @Test
  void acceptsAThousandNames() {
    String names =
        IntStream.range(0, 1_000).mapToObj(i -> "'host:10.1." + i + "'").collect(joining(", "));

    assertThat(PredicateCompiler.compile("[src, dst].exists(e, e in [" + names + "])", NOW))
        .isInstanceOf(Formula.Or.class);
  }

  private static Refusal refusalOf(String cel) {
    Refusal refusal =
        catchThrowableOfType(Refusal.class, () -> PredicateCompiler.compile(cel, NOW));
    assertThat(refusal).isNotNull();
    assertThat(refusal.code()).isEqualTo(Code.INVALID_PREDICATE);
    return refusal;
  }
}
