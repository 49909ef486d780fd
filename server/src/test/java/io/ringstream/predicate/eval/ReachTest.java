package io.ringstream.predicate.eval;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.predicate.compile.PredicateCompiler;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link LinkPredicateTest} checks that no predicate matches a link beyond its reach. */
class ReachTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          'a' in [src, dst];                                   a;   0
          src == 'b' && dst in ['c', 'd'] && 'x' in tags;      b;   0
          src == 'b' && time < timestamp(7200);                b;   0
          src == 'b' || dst == 'a' || time < timestamp(7200);  a b; 2
          time < timestamp(7201) && !('x' in tags);            ``;  3
          time < timestamp(-7200);                             ``;  1
          """)
  void namesAndAgesGiveABound(String cel, String names, int hours) {
    List<String> expected = names.isEmpty() ? List.of() : List.of(names.split(" "));

    assertThat(reachOf(cel)).contains(new Reach(expected, hours));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "true",
        "src != 'a'",
        "src == 'a' || sensor == 's'",
        "time >= timestamp(3600)",
        "time >= timestamp(3600) && time < timestamp(7200)"
      })
  void otherPredicatesGiveNone(String cel) {
    assertThat(reachOf(cel)).isEmpty();
  }

  @Test
  void itsNamesAreLimitedInNumberAndInLength() {
    assertThat(Reach.NOTHING.plus(names(8192, ""))).isPresent();
    assertThat(Reach.NOTHING.plus(names(8193, ""))).isEmpty();
    assertThat(Reach.NOTHING.plus(names(1024, "x".repeat(512)))).isEmpty();
  }

  private static List<String> names(int count, String prefix) {
    return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
  }

  private static Optional<Reach> reachOf(String cel) {
    return Reach.of(PredicateCompiler.compile(cel, Instant.EPOCH));
  }
}
