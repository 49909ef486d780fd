package io.ringstream.home;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MemtableTest {
  private static final int BUDGET = 2_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<long[]> eras = new ArrayList<>();

  @Test
  void itKeepsTheLatestErasWithinItsBudget() {
    try (var table = new Memtable(0, BUDGET)) {
      for (int era = 0; era < 50; era++) {
        fill(table, random.nextInt(BUDGET / 4));
        table.releaseBefore(Math.max(0, era - 2));

        assertThat(table.firstEra()).isLessThanOrEqualTo(Math.max(0, era - 3));
        assertHasExactlyItsEras(table);
      }
      assertThat(table.capacity()).isEqualTo(BUDGET);
    }
  }

  @Test
  void itOutgrowsItsBudgetRatherThanDropAnEraThatIsBeingWritten() {
    try (var table = new Memtable(0, BUDGET)) {
      for (int era = 0; era < 3; era++) {
        table.begin(era);
        table.releaseBefore(era);
        fill(table, 700);
      }
      Memtable.Era wrapped = table.end(2);

      fill(table, 3 * BUDGET);

      assertThat(table.firstEra()).isEqualTo(2);
      assertThat(wrapped.fingerprints()).isEqualTo(eras.get(2));
      assertHasExactlyItsEras(table);
    }
  }

  @Test
  void anAbandonedAttemptLeavesNothingWhereverTheBufferWrapsOrGrows() {
    try (var table = new Memtable(0, BUDGET)) {
      for (int era = 0; era < 200; era++) {
        table.beginAttempt(2L * era + 1);
        fill(table, random.nextInt(BUDGET / 4));
        table.beginAttempt(2L * era + 2);
        long[] abandoned = reserve(table, random.nextInt(era == 100 ? 2 * BUDGET : BUDGET / 4));

        table.undoAfter(2L * era + 1);

        assertThat(LongStream.of(table.findAll(abandoned))).allMatch(it -> it == Memtable.NONE);
        assertHasExactlyItsEras(table);
        table.releaseBefore(Math.max(0, era - 1));
      }
    }
  }

  @Test
  void aNewHeadUndoesRoundsThatHadEndedAndTheEraThatTheyBegan() {
    try (var table = new Memtable(0, BUDGET)) {
      table.beginAttempt(1);
      fill(table, 100);
      table.beginAttempt(2);
      table.beginAttempt(3);
      long[] ofSameEra = reserve(table, 50);
      table.beginAttempt(4);
      table.begin(1);
      long[] ofNextEra = reserve(table, 50);

      table.undoAfter(1);

      assertThat(table.newestEra()).isZero();
      assertThat(table.findAll(ofSameEra)).containsOnly(Memtable.NONE);
      assertThat(table.findAll(ofNextEra)).containsOnly(Memtable.NONE);
      assertHasExactlyItsEras(table);
    }
  }

  @Test
  void itKnowsWhenItHasForgottenAnAttempt() {
    try (var table = new Memtable(0, BUDGET)) {
      for (int attempt = 1; attempt <= 2_000; attempt++) {
        table.beginAttempt(attempt);
        reserve(table, 1);
      }

      assertThat(table.canUndoAfter(1)).isFalse();
      assertThat(table.canUndoAfter(1_000)).isTrue();
    }
  }

  private void fill(Memtable table, int names) {
    table.begin(eras.size());
    eras.add(reserve(table, names));
  }

  private long[] reserve(Memtable table, int names) {
    long[] fingerprints = random.longs(2L * names).toArray();
    table.makeRoom(names);
    for (int name = 0; name < names; name++) {
      table.reserve(fingerprints[2 * name], fingerprints[2 * name + 1], ClaimCodec.PENDING);
    }
    return fingerprints;
  }

  private void assertHasExactlyItsEras(Memtable table) {
    for (int era = 0; era < eras.size(); era++) {
      int expected = era < table.firstEra() ? -1 : era;
      assertThat(
              LongStream.of(table.findAll(eras.get(era)))
                  .map(entry -> entry == Memtable.NONE ? -1 : table.eraOf(entry)))
          .allMatch(found -> found == expected);
      if (expected >= 0) {
        assertThat(table.end(era).fingerprints()).isEqualTo(eras.get(era));
      }
    }
  }
}
