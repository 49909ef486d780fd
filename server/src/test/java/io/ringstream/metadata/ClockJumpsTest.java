package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class ClockJumpsTest {
  /** Ten milliseconds pass before each jump, and a link arrives in each of them. */
  @Property(seed = "1")
  void noLinkCountsAsOlderThanItIs(
      @ForAll @Size(max = 9) List<@IntRange(min = 1, max = 500) Integer> steps,
      @ForAll @IntRange(min = 1, max = 100) int age) {
    var arrivalsByDate = new TreeMap<Long, Long>();
    ClockJumps jumps = ClockJumps.NONE;
    long clock = 0;
    long passed = 0;
    for (int step : steps) {
      for (int link = 0; link < 10; link++) {
        arrivalsByDate.put(clock++, passed++);
      }
      jumps = jumps.with(new ClockJump(clock, clock + step, step));
      clock += step;
    }

    assertThat(jumps.all()).hasSizeLessThanOrEqualTo(ClockJumps.MAX_JUMPS);
    long limit = jumps.reachingBackTo(Instant.ofEpochMilli(clock - age)).toEpochMilli();
    for (var link : arrivalsByDate.entrySet()) {
      long now =
          jumps.withoutJumps(clock).stream()
              .filter(earlier -> link.getKey() < earlier.receivedBeforeMillis())
              .mapToLong(ClockJumps.EarlierNow::nowMillis)
              .reduce(clock, Math::min);
      boolean isOld = passed - link.getValue() > age;
      if (!isOld || steps.size() <= ClockJumps.MAX_JUMPS) {
        assertThat(link.getKey() < limit).as("aging takes it").isEqualTo(isOld);
        assertThat(link.getKey() < now - age).as("a cut takes it").isEqualTo(isOld);
      }
    }
  }

  @Example
  void puttingTheTimeBackUndoesOnlyWhatLiesBeyondIt() {
    var first = new ClockJump(10, 110, 100);
    var jumps = ClockJumps.NONE.with(first).with(new ClockJump(200, 700, 500));

    assertThat(jumps.putBackTo(200).all()).containsExactly(first);
    assertThat(jumps.putBackTo(300).all()).containsExactly(first, new ClockJump(200, 300, 100));
  }
}
