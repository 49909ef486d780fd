package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CreepTest {
  @Test
  void aFileLeftOpenInEachRoundIsACreep() {
    assertThat(creeps(round -> 120 + round)).isTrue();
  }

  @Test
  void aWarmUpAndPassingPeaksAreNot() {
    assertThat(creeps(round -> Math.min(20 * round, 200) + (round % 7 == 3 ? 500 : 0))).isFalse();
  }

  private static boolean creeps(LongUnaryOperator openFiles) {
    var hour = LongStream.range(0, 60).map(openFiles).boxed().toList();
    return Creep.of(hour, Holding.OPEN_FILES.slack).isFound();
  }
}
