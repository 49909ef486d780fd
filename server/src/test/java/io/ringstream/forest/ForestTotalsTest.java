package io.ringstream.forest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ForestTotalsTest {
  @Test
  void countsArePossibleOnlyIfSomeGraphHasThem() {
    assertThat(ForestTotals.EMPTY.arePossible()).isTrue();
    assertThat(totals(5, 2, 1L, 1L, 0L).arePossible()).as("too many entities").isFalse();
    assertThat(totals(4, 2, 1L, 1L).arePossible()).isTrue();
    assertThat(totals(3, 2, 1L, 1L).arePossible()).isTrue();
    assertThat(totals(2, 2, 1L, 1L).arePossible()).as("too few entities").isFalse();
    assertThat(totals(4, 3, 1L, 1L).arePossible()).as("a group in no bucket").isFalse();
    assertThat(totals(9, 2, -2L, 4L).arePossible()).as("fewer than no groups").isFalse();
  }

  private static ForestTotals totals(long entities, long groups, Long... buckets) {
    return new ForestTotals(1, 0, entities, entities - groups, 0, List.of(buckets));
  }
}
