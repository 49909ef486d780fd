package io.ringstream.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import io.ringstream.metadata.ClockJump;
import io.ringstream.metadata.ClockJumps;
import io.ringstream.metadata.StoredHold;
import io.ringstream.model.Chunks;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.predicate.eval.LinkPredicate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The clocks jumped from day 100 to day 140, and it is now day 150. */
class JobPredicatesTest {
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final long NOW = 150 * DAY;
  private static final ClockJumps JUMPS =
      ClockJumps.NONE.with(new ClockJump(100 * DAY, 140 * DAY, 40 * DAY));

  @Test
  void aCutByAgeSparesTheLinksThatOnlyTheJumpMadeOld() {
    String month = "time < now - duration('720h')";

    assertThat(keeps(month, Map.of(), 81)).isTrue();
    assertThat(keeps(month, Map.of(), 79)).isFalse();
    assertThat(keeps("time < now - duration('24h')", Map.of(), 141)).isFalse();
  }

  @Test
  void aHoldByAgeKeepsTheLinksThatOnlyTheJumpMadeOld() {
    var month = new StoredHold("received > now - duration('720h')", 0, "root", 0, List.of());

    assertThat(keeps("true", Map.of("month", month), 81)).isTrue();
    assertThat(keeps("true", Map.of("month", month), 79)).isFalse();
  }

  @Test
  void aCutByADateSparesNothing() {
    assertThat(keeps("time < timestamp('2000-01-01T00:00:00Z')", Map.of(), 99)).isFalse();
  }

  @Test
  void aHoldByTimeAloneAlsoKeepsWhatHasJustArrived() {
    var month = new StoredHold("time >= now - duration('720h')", 0, "root", 0, List.of());
    var meant = new StoredHold("now - duration('720h') <= time", 0, "root", 0, List.of());

    assertThat(keeps("true", Map.of("month", month), 1, 149)).isTrue();
    assertThat(keeps("true", Map.of("month", month), 1, 2)).isFalse();
    assertThat(keeps("true", Map.of("meant", meant), 1, 149)).isFalse();
  }

  private static boolean keeps(String drop, Map<String, StoredHold> holds, int dayOfLink) {
    return keeps(drop, holds, dayOfLink, dayOfLink);
  }

  private static boolean keeps(
      String drop, Map<String, StoredHold> holds, int dayOfLink, int dayOfArrival) {
    var loop = new ManualEventLoop();
    var calendar = new ClusterClock(InstantSource.fixed(Instant.ofEpochMilli(NOW)), () -> 0);
    calendar.adopt(new ClusterTime(NOW, true));
    var kept =
        new JobPredicates(loop, calendar)
            .compileKept(new Protections(holds, JUMPS), drop, null, NOW);
    loop.runFor(0);
    var link = new Link("a", "b", Instant.ofEpochMilli(dayOfLink * DAY), "", List.of());
    var chunk = Chunks.pack(List.of(link)).unpack().receivedByDefaultAt(dayOfArrival * DAY);
    return kept.resultNow().filter(it -> LinkPredicate.of(it).matches(chunk).get(0)).isPresent();
  }
}
