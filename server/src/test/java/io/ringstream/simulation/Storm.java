package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;

import io.ringstream.metadata.SlowNode;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.simulation.EventCounts.Event;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The faults. Any number of nodes may be down or cut off at once, but only one at a time loses what
 * it had on disk: the next may only once the cluster has said that it is whole again.
 */
final class Storm {
  private static final List<Event> DELICATE =
      List.of(
          Event.SEAL,
          Event.NEW_RING_EPOCH,
          Event.EXPORT_FETCHED,
          Event.STAGE_RETIRED,
          Event.REPLICA_REPAIRED,
          Event.GENERATION_STARTED,
          Event.GENERATION_STARTED,
          Event.CUT_DONE,
          Event.SNAPSHOT_JUMP,
          Event.MEMBERS_CHANGED,
          Event.NEW_EPOCH,
          Event.ELECTION,
          Event.ERA_FED_AGAIN,
          Event.BUILD_STEP,
          Event.BUILD_ROUND_STEP,
          Event.BASE_HANDED_OVER);

  private final World world;
  private final Fleet fleet;
  private final Sensors sensors;
  private final List<Network.Barrier> untilNewEpoch = new ArrayList<>();
  private final List<Consumer<Host>> faults = new ArrayList<>();
  private final Event delicate;
  private int aimedLeft = 8;
  private boolean mayLoseDisk;
  private long repairedAfterMicros;

  /** Each run has only some kinds of fault, so that the others do not always get in their way. */
  Storm(World world, Fleet fleet, Sensors sensors) {
    this.sensors = sensors;
    this.world = world;
    this.fleet = fleet;
    this.delicate = world.oneOf(DELICATE);
    List<Consumer<Host>> all =
        List.of(
            this::crash,
            this::losePower,
            this::loseAllPower,
            this::pause,
            this::stayAway,
            this::wipe,
            this::rollBack,
            this::rollBackDuringAbsence,
            this::damageFile,
            this::damageJournal,
            this::damageForestFile,
            this::fillDisk,
            this::isolate,
            this::partition,
            _ -> isolateHeadWithLeader(),
            this::loseConnection,
            this::relay,
            this::slowDown,
            this::stopLog,
            this::drain);
    all.stream().filter(_ -> world.chance(0.4)).forEach(faults::add);
    if (world.hasManyNodes()) {
      faults.add(host -> host.occupy(90));
      faults.add(Host::beStolenFrom);
    }
  }

  void start() {
    if (!faults.isEmpty()) {
      world.repeat(world.between(SECOND, 6 * SECOND), fleet::isStormy, this::strikeAnyone);
      world.watch(this::aim);
    }
    world.repeat(SECOND, fleet::isStormy, this::awaitRepair);
    world.repeat(10 * SECOND, fleet::isStormy, this::admit);
    world.repeat(4 * SECOND, fleet::isStormy, () -> world.oneOf(fleet.hosts()).disk().backUp());
  }

  /** Chance alone would seldom land a fault in the few milliseconds that a delicate step takes. */
  private void aim(Event event) {
    if (event == Event.NEW_EPOCH) {
      untilNewEpoch.forEach(fleet.network()::unblock);
      untilNewEpoch.clear();
    }
    if (event == Event.CUT_DONE && world.chance(0.5)) {
      crashInPurge(world.oneOf(fleet.hosts()));
    }
    if (event == delicate && aimedLeft > 0 && world.chance(0.4)) {
      aimedLeft--;
      world.after(
          world.around(world.oneOf(List.of(2 * MILLI, 50 * MILLI, 400 * MILLI))),
          this::strikeAnyone);
    }
  }

  private void strikeAnyone() {
    if (fleet.isStormy()) {
      world.oneOf(faults).accept(victim());
    }
  }

  /** Among many nodes, chance alone would seldom hit the head or the active controller. */
  private Host victim() {
    List<Integer> central = fleet.network().headAndLeader();
    return world.hasManyNodes() && !central.isEmpty() && world.chance(0.3)
        ? fleet.hosts().get(world.oneOf(central))
        : world.oneOf(fleet.hosts());
  }

  private void crash(Host host) {
    strike(Event.CRASH, host);
    bringDown(host, false, aWhile());
  }

  /**
   * Strikes between two steps of maintenance, mostly soon after a purge has begun to write a file.
   */
  private void crashInPurge(Host host) {
    if (!host.isUp()) {
      return;
    }
    long untilMicros = world.nowMicros() + 2 * SECOND;
    var hasBegun = new AtomicBoolean();
    host.life()
        .observe(
            "upkeep",
            () -> {
              if (fleet.isStormy() && world.nowMicros() < untilMicros) {
                hasBegun.set(hasBegun.get() || host.disk().hasUnfinishedShardFile());
                if (world.chance(hasBegun.get() ? 0.1 : 0.005)) {
                  strike(hasBegun.get() ? Event.CRASH_IN_PURGE : Event.CRASH, host);
                  bringDown(host, world.chance(0.5), aWhile());
                }
              }
            });
  }

  private void losePower(Host host) {
    strike(Event.POWER_LOSS, host);
    bringDown(host, true, aWhile());
  }

  private void loseAllPower(Host host) {
    (world.chance(0.3) ? fleet.hosts() : List.of(host)).forEach(this::losePower);
  }

  private void stayAway(Host host) {
    strike(Event.LONG_ABSENCE, host);
    bringDown(host, world.chance(0.5), world.between(10 * SECOND, 30 * SECOND));
  }

  private void pause(Host host) {
    if (host.isUp()) {
      strike(Event.PAUSE, host);
      host.life().pause(aWhile());
    }
  }

  private void wipe(Host host) {
    if (takeDisk(Event.WIPE, host, 0)) {
      bringDown(host, false, aWhile());
      host.disk().wipe();
    }
  }

  private void rollBack(Host host) {
    if (takeDisk(Event.ROLL_BACK, host, 0)) {
      bringDown(host, false, aWhile());
      host.disk().rollBack();
    }
  }

  /**
   * The worst case for a new epoch. A shard's first leader commits with one follower alone, heard
   * by the controller or not. Then that follower forgets it, and the leader stays away for a while.
   */
  private void rollBackDuringAbsence(Host leader) {
    int nodes = fleet.hosts().size();
    int ahead = world.between(1, 2);
    Host forgetful = fleet.hosts().get((leader.id() + ahead) % nodes);
    int laggard = (leader.id() + 3 - ahead) % nodes;
    if (nodes <= 3 || !takeDisk(Event.ROLL_BACK_DURING_ABSENCE, forgetful, 2 * SECOND)) {
      return;
    }
    forgetful.disk().backUp();
    List<Integer> others = ids().filter(id -> id != leader.id()).toList();
    long aloneMicros = world.between(100 * MILLI, 1_500 * MILLI);
    long awayMicros = world.between(5 * SECOND, 15 * SECOND);
    cutOff(
        leader,
        world.chance(0.3)
            ? List.of(laggard)
            : others.stream().filter(id -> id != forgetful.id()).toList(),
        aloneMicros);
    IntStream.range(0, 4 * nodes).forEach(_ -> sensors.sendNext());
    world.after(
        aloneMicros,
        () -> {
          List<Network.Barrier> barriers = cutOff(leader, others, awayMicros);
          if (world.chance(0.5)) {
            // Its last report then reaches the controller between the fence and the new leader's
            // first.
            untilNewEpoch.addAll(barriers);
          }
          bringDown(forgetful, false, world.around(300 * MILLI));
          forgetful.disk().rollBack();
          if (world.chance(0.3)) {
            bringDown(leader, true, awayMicros);
          }
        });
  }

  private List<Network.Barrier> cutOff(Host host, List<Integer> from, long micros) {
    List<Network.Barrier> barriers =
        List.of(
            new Network.Barrier(List.of(host.id()), from),
            new Network.Barrier(from, List.of(host.id())));
    barriers.forEach(barrier -> fleet.network().block(barrier, micros));
    return barriers;
  }

  /** Until the scrub finds it, the cluster takes itself for whole; so no disk is lost after it. */
  private void damageFile(Host host) {
    if (takeDisk(Event.DAMAGED_FILE, host, 3_600 * SECOND)) {
      Path file = host.disk().damage(Disk::isClosed);
      world.note(0, () -> file + " is damaged");
    }
  }

  /** The shards can rebuild the forest, so any number of journals may be damaged. */
  private void damageJournal(Host host) {
    for (Host struck : world.chance(0.5) ? fleet.hosts() : List.of(host)) {
      Path file = struck.disk().damage(Disk::isJournal);
      if (file != null) {
        world.happened(Event.DAMAGED_JOURNAL, file);
      }
    }
  }

  /** The same goes for the files of the directory, even for all replicas of one. */
  private void damageForestFile(Host host) {
    Path file = host.disk().damage(Disk::isForestFile);
    if (file != null) {
      world.happened(Event.DAMAGED_FOREST_FILE, file);
      Path inData = host.disk().data().relativize(file);
      for (Host other : world.chance(0.6) ? fleet.hosts() : List.<Host>of()) {
        other.disk().damage(path -> other != host && path.endsWith(inData));
      }
    }
  }

  private void fillDisk(Host host) {
    strike(Event.FULL_DISK, host);
    host.fillDisk(aWhile());
  }

  private void isolate(Host host) {
    block(List.of(host.id()), ids().filter(id -> id != host.id()).toList(), aWhile());
  }

  /** Together they have all that it takes to answer, except the right to. */
  private void isolateHeadWithLeader() {
    List<Integer> side = fleet.network().headAndLeader();
    block(
        side,
        ids().filter(id -> !side.contains(id)).toList(),
        world.between(4 * SECOND, 12 * SECOND));
  }

  private void partition(Host host) {
    List<Integer> side = ids().filter(id -> id == host.id() || world.chance(0.3)).toList();
    block(side, ids().filter(id -> !side.contains(id) && world.chance(0.8)).toList(), aWhile());
  }

  private void loseConnection(Host host) {
    if (host.isUp()) {
      strike(Event.CONNECTION_LOST, host);
      for (int lines = world.between(1, 6); lines > 0; lines--) {
        host.port().loseOneLine();
      }
    }
  }

  private void relay(Host host) {
    strike(Event.RELAY, host);
    fleet
        .network()
        .relay(host.id(), world.oneOf(List.of(20 * MILLI, 500 * MILLI, 4 * SECOND)), aWhile());
  }

  private void slowDown(Host host) {
    strike(Event.SLOWDOWN, host);
    host.slowDown(
        world.oneOf(List.of(SlowNode.Cause.values())), world.between(SECOND, 30 * SECOND));
  }

  private void stopLog(Host host) {
    strike(Event.LOG_STOPPED, host);
    host.stopOneLog();
  }

  /** Always the same node, so that the end of the run knows which one to admit again. */
  private void drain(Host host) {
    int node = fleet.hosts().getLast().id();
    fleet.ask(
        host,
        cluster -> cluster.nodes().drain(node, Author.cluster("operator")),
        _ -> world.happened(Event.NODE_DRAINED, node),
        _ -> {});
  }

  private void admit() {
    fleet.ask(
        cluster -> cluster.nodes().admit(fleet.hosts().getLast().id(), Author.cluster("operator")),
        _ -> {},
        _ -> {});
  }

  private void block(List<Integer> side, List<Integer> others, long micros) {
    var out = new Network.Barrier(side, others);
    var in = new Network.Barrier(others, side);
    List<Network.Barrier> barriers =
        world.oneOf(List.of(List.of(out), List.of(in), List.of(out, in), List.of(out, in)));
    world.happened(Event.PARTITION, barriers + " for " + micros / MILLI + " ms");
    barriers.forEach(barrier -> fleet.network().block(barrier, micros));
  }

  private void bringDown(Host host, boolean powerLost, long micros) {
    host.kill(powerLost);
    world.after(micros, host::start);
  }

  private boolean takeDisk(Event how, Host host, long hiddenMicros) {
    if (!mayLoseDisk || fleet.hosts().size() == 1) {
      return false;
    }
    strike(how, host);
    mayLoseDisk = false;
    // The controller believes a node's last heartbeat for two seconds.
    repairedAfterMicros = world.nowMicros() + 3 * SECOND + hiddenMicros;
    return true;
  }

  private void awaitRepair() {
    long askedMicros = world.nowMicros();
    if (!mayLoseDisk && askedMicros >= repairedAfterMicros) {
      fleet.ask(
          ClusterApi::status,
          status -> mayLoseDisk |= status.whole() && askedMicros >= repairedAfterMicros,
          _ -> {});
    }
  }

  private void strike(Event fault, Host host) {
    world.happened(fault, "at node " + host.id());
  }

  private long aWhile() {
    return world.between(MILLI, world.oneOf(List.of(300 * MILLI, 3 * SECOND, 10 * SECOND)));
  }

  private Stream<Integer> ids() {
    return fleet.hosts().stream().map(Host::id);
  }
}
