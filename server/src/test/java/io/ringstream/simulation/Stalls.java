package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;

import io.ringstream.home.HomeMessages.BindNames;
import io.ringstream.home.HomeMessages.CarryLetters;
import io.ringstream.home.HomeMessages.ClaimNames;
import io.ringstream.home.HomeMessages.EnterAttempt;
import io.ringstream.home.HomeMessages.LookUpAtHome;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.simulation.EventCounts.Event;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Has rounds abandoned, beside the storm. It stalls a node just as a letter leaves or reaches it,
 * for too short a time to alarm the controller. An abandoned attempt can do harm only through names
 * that were new in it, so it keeps sending new names to several shards at once, and asks about
 * them.
 */
final class Stalls {
  private static final int NEW_NAMES_PER_BURST = 6;

  private final World world;
  private final Fleet fleet;
  private final Sensors sensors;
  private final Analysts analysts;
  private final long meanGapMicros;
  private int firstNewName;
  private long nextStallMicros;

  Stalls(World world, Fleet fleet, Sensors sensors, Analysts analysts) {
    this.world = world;
    this.fleet = fleet;
    this.sensors = sensors;
    this.analysts = analysts;
    this.meanGapMicros = world.oneOf(List.of(SECOND, 2 * SECOND, 4 * SECOND));
    this.firstNewName = fleet.shape().entities();
  }

  /**
   * The last tenth of each million seeds has them, so they meet views, zones and large clusters.
   */
  static boolean areIn(long seed) {
    return (seed - 1) % 1_000_000 >= 900_000;
  }

  void start() {
    world.repeat(400 * MILLI, fleet::isStormy, this::sendBurst);
    fleet.network().listen(this::heard);
  }

  private void sendBurst() {
    int first = firstNewName;
    firstNewName += NEW_NAMES_PER_BURST;
    // Only a round with many links goes over the grid or through hubs.
    int most = world.oneOf(List.of(4, 4, 40));
    for (int batches = world.between(2, 4); batches > 0; batches--) {
      sensors.sendBetween(
          () -> world.chance(0.85) ? newName() : world.between(0, first), world.between(1, most));
    }
  }

  private int newName() {
    return Math.max(0, firstNewName - world.between(1, NEW_NAMES_PER_BURST));
  }

  private void heard(int from, int to, RpcRequest<?> request) {
    double chance =
        switch (request) {
          case BindNames _, EnterAttempt _ -> 0.2;
          case ClaimNames _, CarryLetters _, LookUpAtHome _ -> 0.03;
          default -> 0;
        };
    // A stall in a repeat is worth more than the calm between two.
    boolean isDue =
        world.nowMicros() >= nextStallMicros
            || (request instanceof EnterAttempt && world.chance(0.1));
    if (chance > 0 && isDue && fleet.isStormy() && world.chance(chance)) {
      nextStallMicros = world.nowMicros() + world.around(meanGapMicros);
      Host host = fleet.hosts().get(world.chance(0.5) ? from : to);
      world.after(world.around(fleet.network().delayMicros()), () -> stall(host));
    }
  }

  private void stall(Host host) {
    long micros = world.between(150 * MILLI, 1_100 * MILLI);
    if (world.chance(0.3)) {
      List<Integer> all = fleet.hosts().stream().map(Host::id).toList();
      world.happened(Event.PARTITION, "from node " + host.id());
      fleet.network().block(new Network.Barrier(List.of(host.id()), all), micros);
    } else if (host.isUp()) {
      world.happened(Event.PAUSE, "at node " + host.id());
      host.life().pause(micros);
    }
    IntStream.range(0, 4).forEach(_ -> world.after(world.around(100 * MILLI), this::ask));
  }

  private void ask() {
    if (fleet.isStormy()) {
      analysts.askAbout(sensors.name(newName()), sensors.name(newName()));
    }
  }
}
