package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;

import io.ringstream.backup.store.BackupStore;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.metadata.SlowNode;
import io.ringstream.model.Batch;
import io.ringstream.node.LatencyProbes;
import io.ringstream.node.Node;
import io.ringstream.node.NodeEnvironment;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.MemoryBudget;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.raft.RecoveryEpoch;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.raft.ReplicatedStateMachine;
import io.ringstream.shard.dedup.DedupSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A machine: its disk, and the node that runs on it for now. */
final class Host implements ReplicatedLog.Factory {
  static final Instant START = Instant.parse("2026-01-01T00:00:00Z");

  private final World world;
  private final Fleet fleet;
  private final Shape shape;
  private final Disk disk;
  private final List<LogMember<?>> logs = new ArrayList<>();
  private NodeConfig config;
  private Life life;
  private Port port;
  private Node node;
  private Gateway gateway;
  private ForestMemoryLimits forest;
  private DedupSettings dedup;
  private long diskFullUntilMicros;
  private SlowNode.Cause slowness;
  private int slowdowns;
  private boolean isKeptDown;

  Host(World world, Fleet fleet, int id, List<NodeAddress> members, Disk disk) {
    this.world = world;
    this.fleet = fleet;
    this.shape = fleet.shape();
    this.disk = disk;
    // The caches are so small that they forget all the time.
    this.forest = new ForestMemoryLimits(shape.stageCapacity(), 8 * 1024, 1024, 64);
    this.dedup = DedupSettings.standard(() -> world.nowMicros() / MILLI);
    NodeConfig usual =
        Configs.of(
            "simulated",
            id,
            members,
            disk.data(),
            shape.replaceAfter(),
            shape.scrubEvery(),
            world.hasZones() ? ZoneFaults.zoneOf(id, shape.nodes()) : "");
    this.config = shape.keepsPairs() ? Configs.withFoldEvery(usual, Duration.ofSeconds(1)) : usual;
  }

  int id() {
    return config.id();
  }

  Fleet fleet() {
    return fleet;
  }

  Disk disk() {
    return disk;
  }

  Life life() {
    return life;
  }

  Port port() {
    return port;
  }

  Node node() {
    return node;
  }

  /** Saves a batch by the way that this world's sensors take. The node must be up. */
  CompletableFuture<Long> save(Batch batch) {
    return gateway == null ? node.links().save(batch) : gateway.save(batch);
  }

  boolean isUp() {
    return life != null && !life.isDead();
  }

  int snapshotEvery() {
    return shape.snapshotEvery();
  }

  long latenessMicros() {
    return world.around(
        fleet.isStormy() && world.chance(shape.stallChance())
            ? 300 * MILLI
            : shape.meanLatenessMicros());
  }

  /** While this holds, even a start that the storm has scheduled does nothing. */
  void keepDown(boolean down) {
    isKeptDown = down;
  }

  void start() {
    if (isUp() || isKeptDown) {
      return;
    }
    world.note(id(), () -> "node " + id() + " starts");
    life = new Life(world, "node " + id());
    port = new Port(world, fleet.network(), id(), life);
    port.meet(config.members());
    fleet.network().plugIn(port);
    int wrongSeconds = world.between(-20_000, 20_000);
    Instant wrongStart =
        START.plusSeconds(world.hasMostClocksRight() && id() != 2 ? 0 : wrongSeconds);
    EventLoops loops = EventLoops.named(name -> life.newLoop(name, this::latenessMicros));
    DiskLedger ledger = DiskLedger.unlimited();
    node =
        new Node(
            config,
            new NodeEnvironment(
                port,
                loops,
                this,
                world.split(),
                new ClusterClock(
                    () -> wrongStart.plusMillis(world.nowMicros() / MILLI),
                    loops.main()::nowMillis),
                () -> measureDisk(ledger),
                ledger,
                fleet.webhooks(),
                name -> life.newLoop(name, this::latenessMicros),
                BackupStore.Factory.of(Map.of()),
                new LatencyProbes.Machine(life.newLoop("probes", () -> 0), () -> 0, this::sync),
                life::takeLoad,
                new Counters(),
                forest,
                dedup));
    gateway = world.hasGateways() ? new Gateway(world, this) : null;
  }

  /** A full disk still has room for everything but a bulk build. */
  private NodeReport.Disk measureDisk(DiskLedger ledger) {
    boolean isFull = world.nowMicros() < diskFullUntilMicros;
    long ample = DiskLedger.Limits.NONE.freeBytes();
    ledger.measure(() -> new DiskLedger.Limits(ample, 0, 0, isFull ? 0 : ample));
    return new NodeReport.Disk(isFull ? 0.99 : 0.1, isFull);
  }

  void kill(boolean powerLost) {
    if (isUp()) {
      life.end();
      logs.forEach(LogMember::close);
      logs.clear();
      fleet.network().unplug(id(), powerLost);
      if (powerLost) {
        disk.losePower();
      }
    }
  }

  /** It takes effect at the next start. */
  void setStageCapacity(int blocks) {
    forest =
        new ForestMemoryLimits(
            blocks, forest.filterCacheBytes(), forest.labelCacheBytes(), forest.feedLabels());
  }

  /** It takes effect at the next start. */
  void setMemory(MemoryBudget budget, ForestMemoryLimits limits) {
    config = Configs.withBudget(config, budget);
    forest = limits;
  }

  /** It takes effect at the next start. */
  void setDedup(DedupSettings settings) {
    dedup = settings;
  }

  /** It takes effect at the next start. A bulk build borrows that memory. */
  void setFilterCacheBytes(long bytes) {
    forest =
        new ForestMemoryLimits(
            forest.stageCapacity(), bytes, forest.labelCacheBytes(), forest.feedLabels());
  }

  /** It takes effect at the next start. */
  void setLabelCacheBytes(long bytes) {
    forest =
        new ForestMemoryLimits(
            forest.stageCapacity(), forest.filterCacheBytes(), bytes, forest.feedLabels());
  }

  void fillDisk(long micros) {
    diskFullUntilMicros = world.nowMicros() + micros;
  }

  /** Makes one resource slow for that long, in place of any that is slow now. */
  void slowDown(SlowNode.Cause resource, long micros) {
    speedUp();
    int slowdown = slowdowns;
    slowness = resource;
    if (resource == SlowNode.Cause.NETWORK) {
      fleet.network().slowDown(id(), 300 * MILLI);
    } else if (resource == SlowNode.Cause.CPU) {
      stutter(slowdown);
    }
    world.after(
        micros,
        () -> {
          if (slowdown == slowdowns) {
            speedUp();
          }
        });
  }

  /** Has another program take that share of the core, until the node is sped up. */
  void occupy(int percent) {
    speedUp();
    occupy(percent, slowdowns);
  }

  private void occupy(int percent, int slowdown) {
    if (slowdown == slowdowns) {
      if (isUp()) {
        life.charge(percent * MILLI / 10);
      }
      world.after(10 * MILLI, () -> occupy(percent, slowdown));
    }
  }

  /** Has the host take about three tenths of the time, in pieces, until the node is sped up. */
  void beStolenFrom() {
    speedUp();
    int slowdown = slowdowns;
    world.repeat(
        330 * MILLI,
        () -> slowdown == slowdowns,
        () -> {
          if (isUp()) {
            life.steal(world.between(20 * MILLI, 180 * MILLI));
          }
        });
  }

  void speedUp() {
    slowdowns++;
    slowness = null;
    fleet.network().slowDown(id(), 0);
  }

  /** What a slow disk or network adds to this node's part in committing a log entry. */
  long commitDelayMicros() {
    return syncMicros() + fleet.network().slownessMicros(id());
  }

  /** Stops the process for 400 ms of every 500. */
  private void stutter(int slowdown) {
    if (slowdown == slowdowns) {
      if (isUp()) {
        life.pause(400 * MILLI);
      }
      world.after(500 * MILLI, () -> stutter(slowdown));
    }
  }

  long syncMicros() {
    return slowness == SlowNode.Cause.DISK ? 450 * MILLI : 0;
  }

  private CompletableFuture<?> sync() {
    var synced = new CompletableFuture<Void>();
    world.after(MILLI + syncMicros(), () -> synced.complete(null));
    return synced;
  }

  /** As Ratis does after a long pause. */
  void stopOneLog() {
    logs.removeIf(log -> !log.isAlive());
    if (!logs.isEmpty()) {
      world.oneOf(logs).close();
    }
  }

  @Override
  public <R> ReplicatedLog<R> open(
      int group,
      Path folder,
      List<Integer> members,
      RecoveryEpoch epoch,
      long snapshotBytes,
      ReplicatedStateMachine<R> machine) {
    var log =
        new LogMember<>(
            world,
            fleet.group(group, epoch, members),
            this,
            folder,
            disk.log(group, folder),
            epoch,
            machine);
    logs.add(log);
    return log;
  }
}
