package io.ringstream.simulation;

import io.ringstream.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.List;

/**
 * What kind of cluster a seed makes.
 *
 * @param founders how many of the first nodes found the cluster; the others join later
 * @param stageCapacity in blocks: tiny, so that stages seal and retire all the time
 * @param entities how many names the sensors draw from
 * @param snapshotEvery in log entries
 * @param stallChance how often a loop is held up for a good part of a second
 * @param keepsPairs whether bases have a table of pairs, as in about a quarter of all seeds
 */
record Shape(
    int nodes,
    int founders,
    int stageCapacity,
    int entities,
    int snapshotEvery,
    Duration replaceAfter,
    Duration scrubEvery,
    long meanLatenessMicros,
    double stallChance,
    boolean keepsPairs) {

  Shape(
      int nodes,
      int founders,
      int stageCapacity,
      int entities,
      int snapshotEvery,
      Duration replaceAfter,
      Duration scrubEvery,
      long meanLatenessMicros,
      double stallChance) {
    this(
        nodes,
        founders,
        stageCapacity,
        entities,
        snapshotEvery,
        replaceAfter,
        scrubEvery,
        meanLatenessMicros,
        stallChance,
        false);
  }

  static Shape draw(World world) {
    int nodes =
        world.hasManyNodes()
            ? ClusterMetadata.LARGE_FROM_WORKERS + world.between(0, 2)
            : world.oneOf(
                world.hasZones() ? List.of(5, 6, 7, 8) : List.of(1, 2, 3, 3, 4, 4, 5, 5, 5, 6, 7));
    int capacity = world.between(4, world.oneOf(List.of(8, 30, 30, 100, 300)));
    int percentOfRoom = world.oneOf(List.of(30, 45, 45, 70, 100, 200));
    return new Shape(
        nodes,
        founders(world, nodes),
        capacity,
        Math.max(2, Math.max(1, nodes - 1) * capacity * percentOfRoom / 100),
        world.oneOf(List.of(4, 20, 100, 10_000)),
        Duration.ofSeconds(world.oneOf(List.of(3, 8, world.hasZones() ? 20 : 120))),
        Duration.ofSeconds(world.oneOf(List.of(2, 10))),
        world.oneOf(List.of(20L, 200L, 1_000L)),
        world.oneOf(List.of(0.0, 0.0002, 0.002)),
        capacity % 4 == 0 || (world.hasSmallJobs() && capacity % 4 != 3));
  }

  private static int founders(World world, int nodes) {
    if (world.addsShards() && nodes >= 5 && world.chance(0.6)) {
      return 3;
    }
    return nodes > 3 && world.chance(0.2) ? nodes - 1 : nodes;
  }
}
