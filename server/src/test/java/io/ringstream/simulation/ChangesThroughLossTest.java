package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.simulation.EventCounts.Event;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each node is lost in turn, while links arrive and eras end. The times are simulated. */
class ChangesThroughLossTest {
  enum Loss {
    KILLED,
    WIPED,
    FROZEN,
    CUT_OFF
  }

  @ParameterizedTest
  @CsvSource({
    "3,KILLED,60",
    "3,FROZEN,2000",
    "5,KILLED,2000",
    "5,WIPED,60",
    "5,FROZEN,60",
    "5,CUT_OFF,200"
  })
  void theFeedIsExactAndHasNoGap(int nodes, Loss loss, int stageCapacity) throws IOException {
    var world = new World(1_000_000L + 10 * nodes + loss.ordinal(), null);
    var oracle = new Oracle();
    var shape =
        new Shape(
            nodes,
            nodes,
            stageCapacity,
            3_000,
            100,
            Duration.ofMinutes(2),
            Duration.ofHours(1),
            20,
            0);
    try (FileSystem disks = Jimfs.newFileSystem(Configuration.unix())) {
      var fleet = new Fleet(world, shape, disks.getPath("/"));
      fleet.calm();
      world.runFor(20 * SECOND);
      var sensors = new Sensors(world, fleet, oracle);
      var follower = new ChangeFollower(world, fleet, oracle, null);
      var isSending = new AtomicBoolean(true);
      follower.start(isSending::get);
      world.repeat(
          150 * MILLI, isSending::get, () -> sensors.sendBetween(() -> world.between(0, 2_999), 3));
      for (Host host : fleet.hosts()) {
        world.runFor(2 * SECOND);
        strike(world, fleet, host, loss);
        world.runFor(14 * SECOND);
      }
      isSending.set(false);
      assertThat(world.runUntil(sensors::areSettled, 60 * SECOND)).isTrue();
      world.runFor(5 * SECOND);
      var hasAll = new AtomicBoolean();
      follower.review(oracle.highestSeen(), hasAll::set);
      assertThat(world.runUntil(hasAll::get, 30 * SECOND)).isTrue();

      oracle.judge();
      assertThat(follower.gaps()).isEmpty();
      assertThat(follower.merges()).isGreaterThan(20);
      assertThat(world.histogram().hasAnyOf(List.of(Event.NEW_TERM, Event.NEW_RING_EPOCH)))
          .isTrue();
    }
  }

  private static void strike(World world, Fleet fleet, Host host, Loss loss) {
    long micros = 7 * SECOND;
    List<Integer> all = fleet.hosts().stream().map(Host::id).toList();
    switch (loss) {
      case KILLED, WIPED -> {
        host.kill(true);
        if (loss == Loss.WIPED) {
          host.disk().wipe();
        }
        world.after(micros, host::start);
      }
      case FROZEN -> host.life().pause(micros);
      case CUT_OFF -> {
        fleet.network().block(new Network.Barrier(List.of(host.id()), all), micros);
        fleet.network().block(new Network.Barrier(all, List.of(host.id())), micros);
      }
    }
  }
}
