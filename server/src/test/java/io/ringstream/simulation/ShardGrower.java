package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.service.Author;
import io.ringstream.simulation.EventCounts.Event;
import java.util.function.Consumer;

/** The operator who adds shards, in the seeds that have one. A node often dies right afterwards. */
final class ShardGrower {
  private final World world;
  private final Fleet fleet;
  private final Sensors sensors;
  private int count;

  ShardGrower(World world, Fleet fleet, Sensors sensors) {
    this.world = world;
    this.fleet = fleet;
    this.sensors = sensors;
    this.count = fleet.shape().founders();
  }

  void start() {
    world.repeat(4 * SECOND, fleet::isStormy, this::grow);
    // The storm adds and drains the last node.
    for (int id = fleet.shape().founders(); id < fleet.shape().nodes() - 1; id++) {
      admitLater(id);
    }
  }

  private void admitLater(int id) {
    world.after(
        world.around(2 * SECOND),
        () ->
            fleet.ask(
                node -> node.nodes().admit(id, Author.cluster("operator")),
                _ -> {},
                _ -> admitLater(id)));
  }

  /** Whether shards have been added, and all take links. It adds some if the storm allowed none. */
  void review(Consumer<Boolean> met) {
    fleet.ask(
        node -> node.nodes().shards(),
        shards -> {
          boolean hasGrown = shards.count() > fleet.shape().founders();
          if (!hasGrown) {
            grow();
          }
          met.accept(hasGrown && shards.open() == shards.count());
        },
        _ -> met.accept(false));
  }

  private void grow() {
    int wanted = Math.min(count + world.between(1, 3), 2 * fleet.shape().nodes() + 2);
    fleet.ask(
        node -> node.nodes().growShards(wanted, Author.cluster("operator")),
        shards -> {
          assertThat(shards.count()).isGreaterThanOrEqualTo(wanted);
          if (wanted > count) {
            disturb();
          }
          count = Math.max(count, shards.count());
        },
        _ -> {});
  }

  /** Keeps batches under way while the routing changes. */
  private void disturb() {
    for (int batch = 0; batch < 20; batch++) {
      whileStormy(sensors::sendNext);
    }
    if (world.chance(0.5)) {
      whileStormy(
          () -> {
            Host victim = world.oneOf(fleet.hosts());
            if (victim.isUp()) {
              world.happened(Event.CRASH, "node " + victim.id() + ", while shards are added");
              victim.kill(world.chance(0.5));
              world.after(world.around(SECOND), victim::start);
            }
          });
    }
  }

  private void whileStormy(Runnable action) {
    world.after(
        world.between(0, 2 * SECOND),
        () -> {
          if (fleet.isStormy()) {
            action.run();
          }
        });
  }
}
