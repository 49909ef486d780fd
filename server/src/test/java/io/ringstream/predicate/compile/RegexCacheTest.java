package io.ringstream.predicate.compile;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RegexCacheTest {
  @Test
  void aPatternThatIsTooLargeToAcceptIsNotKept() {
    String refused = "(?:......){1000}";

    assertThat(RegexValidator.compiled(refused)).isNotSameAs(RegexValidator.compiled(refused));
  }
}
