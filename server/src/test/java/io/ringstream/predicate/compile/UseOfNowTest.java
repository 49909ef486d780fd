package io.ringstream.predicate.compile;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.PredicateText;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UseOfNowTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"domain:service-now.com\"",
        "'\" now'",
        "'''a' now '' b'''",
        "'http://now'",
        "r'now\\.com' + ''",
        "'it\\'s' + 'a\\\\'",
        "'a' // it's a comment\n"
      })
  void theWordCountsOnlyOutsideStrings(String text) {
    String timed = "dst == %1$s || time < now || src == %1$s".formatted(text);
    PredicateCompiler.compile(timed, Instant.EPOCH);

    assertThat(PredicateText.usesNow(timed)).isTrue();
    assertThat(PredicateText.usesNow("dst == %1$s || src == %1$s".formatted(text))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "// now's the time\n src == 'a'",
        "// a\r\n src == 'it\\'s now' // now\n",
        "src == 'a\\\\' || dst == r'now\\.'",
        "tags.exists(now, (now == 'a') || now == ')')"
      })
  void fixingNowLeavesCommentsStringsAndVariablesAlone(String other) {
    String fixed = PredicateText.withNow(other + " && time < now", Instant.EPOCH);

    assertThat(fixed).isEqualTo(other + " && time < timestamp('1970-01-01T00:00:00Z')");
    assertThat(PredicateText.usesNow(fixed)).isFalse();
    PredicateCompiler.compile(fixed, Instant.EPOCH);
  }
}
