package io.ringstream.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreshRateSearchTest {
  @ParameterizedTest
  @CsvSource({"30000, 32000", "250000, 260000", "700000, 1000000", "2000000, 2100000"})
  void comesWithinATenthInSevenSteps(long freshRate, long mostItTakes) {
    var search = new FreshRateSearch(100_000);
    for (int step = 0; step < 7 && !search.isSettled(); step++) {
      if (search.next() <= freshRate) {
        search.noteHeld();
      } else {
        search.noteFailed(Math.min(search.next(), mostItTakes));
      }
    }

    assertThat(search.best()).isBetween(freshRate * 9 / 10, freshRate);
  }
}
