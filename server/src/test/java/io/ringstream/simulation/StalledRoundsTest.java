package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Freshness;
import io.ringstream.simulation.EventCounts.Event;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * {@link Stalls} without the storm, so that nearly every run repeats many rounds. The faults of
 * experiments/redo-rules are planted under these runs.
 */
class StalledRoundsTest {
  @Test
  void anAbandonedAttemptLeavesNoTraceInAnyAnswer() {
    var seen = new EventCounts();

    LongStream.rangeClosed(1, 4).forEach(seed -> seen.add(run(seed)));

    assertThat(seen.neverSeen())
        .doesNotContain(
            Event.ROUND_REPEATED,
            Event.LETTER_OF_ABANDONED_ATTEMPT,
            Event.ROUND_THROUGH_HUBS,
            Event.HELD_LOOKUP,
            Event.STAGE_RETIRED);
  }

  /** Takes the first seed and the last. */
  public static void main(String[] args) {
    var seeds = new Seeds(Long.parseLong(args[0]), Long.parseLong(args[1]), StalledRoundsTest::run);
    System.out.printf("%s%n%d of the seeds failed.%n", seeds.histogram(), seeds.failures().size());
  }

  private static EventCounts run(long seed) {
    var world = new World(seed, null);
    int nodes = world.oneOf(List.of(4, 5, 7, 9));
    int blocks = world.oneOf(List.of(100, 300, 3_000));
    var shape =
        new Shape(
            nodes, nodes, blocks, 20, 10_000, Duration.ofMinutes(2), Duration.ofHours(1), 200, 0);
    try (FileSystem disks = Jimfs.newFileSystem(Configuration.unix())) {
      var fleet = new Fleet(world, shape, disks.getPath("/"));
      var oracle = new Oracle();
      var sensors = new Sensors(world, fleet, oracle);
      var analysts = new Analysts(world, fleet, oracle);
      fleet.hosts().forEach(Host::start);
      world.runFor(5 * SECOND);
      analysts.start();
      new Stalls(world, fleet, sensors, analysts).start();
      world.runFor(40 * SECOND);

      fleet.calm();
      assertThat(world.runUntil(sensors::areSettled, 30 * SECOND)).isTrue();
      world.runFor(5 * SECOND);
      var isAnswered = new AtomicBoolean();
      analysts.summary().ask(Freshness.FRESH, _ -> isAnswered.set(true), _ -> {});
      assertThat(world.runUntil(isAnswered::get, 10 * SECOND)).as("a fresh answer").isTrue();
      oracle.judge();
    } catch (IOException | RuntimeException | Error failure) {
      throw new AssertionError("Seed %d fails: %s".formatted(seed, failure.getMessage()), failure);
    }
    return world.histogram();
  }
}
