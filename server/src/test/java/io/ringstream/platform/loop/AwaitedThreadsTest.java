package io.ringstream.platform.loop;

import static io.ringstream.platform.loop.AwaitedThreads.CALM_CHECKS;
import static io.ringstream.platform.loop.AwaitedThreads.CHECK_EVERY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AwaitedThreadsTest {
  private final List<Boolean> changes = new ArrayList<>();
  private final AwaitedThreads threads = new AwaitedThreads(0, changes::add);
  private long nowMillis;
  private long cpuMillis;

  @Test
  void theyPreemptOnceTheyHaveLeftRoomForAWhile() {
    use(20, CALM_CHECKS - 1);
    assertThat(changes).isEmpty();

    use(20, 100);
    assertThat(changes).containsExactly(true);
  }

  @Test
  void theyStopAtOnceWhenTheyTakeMostOfTheCoreAndForAsLongAsThatRecurs() {
    use(20, CALM_CHECKS);
    use(90, 1);
    assertThat(changes).containsExactly(true, false);

    use(20, CALM_CHECKS - 1);
    use(90, 1);
    use(20, CALM_CHECKS - 1);
    assertThat(changes).containsExactly(true, false);

    use(20, 1);
    assertThat(changes).containsExactly(true, false, true);
  }

  private void use(int percent, int checks) {
    for (int check = 0; check < checks; check++) {
      nowMillis += CHECK_EVERY_MILLIS;
      cpuMillis += CHECK_EVERY_MILLIS * percent / 100;
      threads.check(nowMillis, cpuMillis);
    }
  }
}
