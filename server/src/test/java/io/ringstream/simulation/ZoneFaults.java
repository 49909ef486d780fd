package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;

import io.ringstream.node.PlannedStop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a storm has besides, in a cluster with zones: outages of a zone, and planned restarts. */
final class ZoneFaults {
  private final World world;
  private final Fleet fleet;
  private final Set<Life> stopping = new HashSet<>();

  ZoneFaults(World world, Fleet fleet) {
    this.world = world;
    this.fleet = fleet;
  }

  /** With an even number of nodes, neighbours share a zone, so the controller must move at once. */
  static String zoneOf(int node, int nodes) {
    return "zone-" + (nodes % 2 == 0 ? node / 2 : node % 3);
  }

  void start() {
    world.repeat(20 * SECOND, fleet::isStormy, this::cutPowerOfAZone);
    world.repeat(5 * SECOND, fleet::isStormy, this::restartAnyone);
  }

  List<Host> anyZone() {
    int nodes = fleet.hosts().size();
    String zone = zoneOf(world.oneOf(fleet.hosts()).id(), nodes);
    return fleet.hosts().stream().filter(host -> zoneOf(host.id(), nodes).equals(zone)).toList();
  }

  /** Stops a running node as SIGTERM does, and starts it again a moment later. */
  CompletableFuture<PlannedStop.Outcome> restart(Host host) {
    Life life = host.life();
    stopping.add(life);
    world.note(host.id(), () -> "node " + host.id() + " is told to stop");
    CompletableFuture<PlannedStop.Outcome> outcome = host.node().prepareToStop();
    outcome.thenRun(
        () ->
            world.after(
                0,
                () -> {
                  if (!life.isDead()) {
                    crash(host, false);
                  }
                }));
    return outcome;
  }

  void crash(Host host, boolean powerLost) {
    host.kill(powerLost);
    world.after(world.around(2 * SECOND), host::start);
  }

  private void cutPowerOfAZone() {
    List<Host> zone = anyZone();
    world.note(0, () -> "the zone of node " + zone.getFirst().id() + " loses power");
    zone.forEach(host -> crash(host, true));
  }

  /** Half of the time, that node or another crashes in the middle of the hand-over. */
  private void restartAnyone() {
    Host host = world.oneOf(fleet.hosts());
    if (!host.isUp() || stopping.contains(host.life())) {
      return;
    }
    restart(host);
    Host victim = world.chance(0.5) ? host : world.oneOf(fleet.hosts());
    world.after(
        world.between(0, 600 * MILLI),
        () -> {
          if (fleet.isStormy() && world.chance(0.5)) {
            crash(victim, world.chance(0.5));
          }
        });
  }
}
