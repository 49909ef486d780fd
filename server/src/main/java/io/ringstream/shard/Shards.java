package io.ringstream.shard;

import io.ringstream.config.NodeConfig;
import io.ringstream.consensus.ReplicatedLog;
import io.ringstream.consensus.Seat;
import io.ringstream.control.ControlClient;
import io.ringstream.control.Pace;
import io.ringstream.control.Vitals;
import io.ringstream.forest.ForestLimits;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.net.Loops;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Peers;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Placement;
import io.ringstream.plan.Plan;
import io.ringstream.shard.ShardMessages.Save;
import io.ringstream.shard.ShardMessages.SaveAll;
import io.ringstream.shard.ShardMessages.Saved;
import io.ringstream.shard.index.Indexer;
import io.ringstream.shard.query.ScanService;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The copies of shards that the plan gives this node. */
public final class Shards {
  private static final long SNAPSHOT_BYTES = 16 << 20;
  private static final long TICK_MILLIS = 200;

  private final NodeConfig config;
  private final long incarnation;
  private final Endpoint main;
  private final Endpoint upkeep;
  private final Loop indexLoop;
  private final ReplicatedLog.Factory logs;
  private final Briefing briefing;
  private final ControlClient control;
  private final Lobby.Room room;
  private final Map<Integer, Copy> copies = new ConcurrentHashMap<>();
  private long arrangedVersion;

  private static final class Copy {
    final Seat<List<Outcome>, ShardMachine> seat;
    final TokenRateLimiter rates = new TokenRateLimiter();
    Seat.@Nullable Taken<List<Outcome>, ShardMachine> caredFor;
    @Nullable Intake intake;

    Copy(Seat<List<Outcome>, ShardMachine> seat) {
      this.seat = seat;
    }
  }

  public Shards(
      NodeConfig config,
      long incarnation,
      Peers peers,
      Loops loops,
      ReplicatedLog.Factory logs,
      Briefing briefing,
      ControlClient control,
      ForestLimits forest) {
    this.config = config;
    this.incarnation = incarnation;
    this.main = new Endpoint(peers, loops.main());
    this.upkeep = new Endpoint(peers, loops.upkeep());
    this.indexLoop = loops.index();
    this.logs = logs;
    this.briefing = briefing;
    this.control = control;
    this.room = new Lobby.Room(config.budget().intakeBytes());
    new Feeder(
        new Endpoint(peers, loops.feed()),
        new Endpoint(peers, loops.scan()),
        briefing,
        this::machine,
        forest);
    new ScanService(new Endpoint(peers, loops.query()), this::reader, config.budget().scanBytes());
    main.serve(Save.class, this::save);
    main.serve(SaveAll.class, all -> Carpool.arrive(all, this::save));
    briefing.watch(main.loop(), this::arrange);
    main.loop()
        .afterEvery(
            config.scrubEvery().toMillis(),
            () -> copies.values().forEach(copy -> copy.seat.scrub()));
    main.loop().every(TICK_MILLIS, () -> copies.forEach(this::tick));
  }

  public List<Vitals.Copy> vitals() {
    var all = new ArrayList<Vitals.Copy>();
    new TreeMap<>(copies)
        .forEach(
            (shard, copy) ->
                all.add(
                    copy.seat
                        .taken()
                        .map(
                            taken ->
                                Vitals.Copy.of(shard, taken.log(), canServeAll(taken.machine())))
                        .orElse(Vitals.Copy.closed(shard))));
    return all;
  }

  /** Any thread may call. */
  public long unindexedLinks() {
    return copies.values().stream()
        .flatMap(copy -> copy.seat.taken().stream())
        .mapToLong(taken -> taken.machine().index().unindexed(taken.machine().store().end()))
        .sum();
  }

  /** Reads apply only the orders in the plan, so a copy must have purged the retired ones. */
  private boolean canServeAll(ShardMachine copy) {
    return copy.store().gaps().isEmpty() && copy.purgedThrough() >= briefing.plan().retiredOrders();
  }

  /** No copy here holds a link that the first so many of the plan's orders dropped. */
  public int purgedThrough(Plan plan) {
    return arrangedVersion != plan.version()
        ? 0
        : copies.values().stream()
            .mapToInt(
                copy -> copy.seat.taken().map(taken -> taken.machine().purgedThrough()).orElse(0))
            .reduce(plan.endedOrders(), Math::min);
  }

  private void arrange(Plan plan) {
    for (int shard = 0; shard < plan.shards().size(); shard++) {
      Placement placement = plan.placement(shard);
      Path folder = folder(shard);
      if (!copies.containsKey(shard)
          && (placement.holders().contains(config.id()) || Files.exists(folder))) {
        Supplier<ShardMachine> machine = () -> new ShardMachine(folder, plan.shards().size());
        copies.put(
            shard,
            new Copy(new Seat<>(shard, folder, SNAPSHOT_BYTES, logs, upkeep.loop(), machine)));
      }
    }
    copies.forEach(this::tick);
    arrangedVersion = plan.version();
  }

  private void tick(int shard, Copy copy) {
    Placement placement = briefing.plan().placement(shard);
    if (placement.holders().contains(config.id())) {
      copy.seat.take(placement.members(), placement.epoch().seenBy(incarnation));
    } else if (copy.seat.isVacated()) {
      copies.remove(shard);
    } else if (control.isConfirmed(briefing.plan())) {
      copy.seat.leave();
    }
    copy.seat
        .taken()
        .ifPresent(
            taken -> {
              steer(shard, placement, taken.log());
              if (copy.caredFor != taken) {
                copy.caredFor = taken;
                new Caretaker(
                    shard, folder(shard), upkeep, briefing, copy.seat, taken, config.scrubEvery());
                new Indexer(
                    indexLoop,
                    taken.machine().store(),
                    taken.machine().index(),
                    Indexer.Settings.of(
                        SnapshotReader.seedOf(briefing.plan()), config.budget().indexBytes()));
              }
            });
    intake(shard, copy).ifPresent(Intake::tick);
  }

  /** The first member of a placement leads if it is fit to, and a slow node leads nothing. */
  private void steer(int shard, Placement placement, ReplicatedLog<?> log) {
    List<Integer> fit = briefing.fitToLead(shard);
    log.steer(placement.target(), fit.contains(placement.target().getFirst()));
    if (briefing.plan().isSlow(config.id())) {
      log.handOver(fit);
    }
  }

  /** Begins or ends the intake, as the log's leadership comes and goes. */
  private Optional<Intake> intake(int shard, Copy copy) {
    var leading = copy.seat.taken().filter(taken -> taken.log().isLeader());
    if (copy.intake != null && (leading.isEmpty() || copy.intake.hasEnded())) {
      copy.intake.end();
      copy.intake = null;
    }
    if (copy.intake == null && leading.isPresent()) {
      int shards = briefing.plan().shards().size();
      long maxProducers =
          config.budget().producerBytes()
              / Math.min(shards, Plan.COPIES)
              / Producers.bytesEach(shards);
      copy.intake =
          new Intake(
              shard,
              main,
              leading.get(),
              control,
              new Intake.Limits(Pace.SHARD_MILLIS, maxProducers, room));
    }
    return Optional.ofNullable(copy.intake);
  }

  private CompletableFuture<Saved> save(Save save) {
    Copy copy = copies.get(save.shard());
    if (copy == null) {
      throw PeerFailure.notLeader(PeerFailure.NOBODY);
    }
    Intake leader =
        intake(save.shard(), copy)
            .orElseThrow(
                () ->
                    PeerFailure.notLeader(
                        copy.seat
                            .taken()
                            .map(taken -> taken.log().leader())
                            .orElse(PeerFailure.NOBODY)));
    copy.rates.admit(save, briefing.plan(), main.loop().nowMillis());
    return leader.save(save);
  }

  private SnapshotReader reader(int shard, long watermark, long planVersion) {
    Plan plan = briefing.atLeast(planVersion);
    return new SnapshotReader(briefing, plan, shard, machine(shard), watermark);
  }

  /**
   * A new epoch may put other links at positions beyond the last watermark. So a reader must first
   * make sure that this node's plan is as new as its positions.
   */
  private ShardMachine machine(int shard) {
    return Optional.ofNullable(copies.get(shard))
        .flatMap(copy -> copy.seat.taken())
        .filter(
            taken -> taken.log().isReadableIn(briefing.plan().placement(shard).epoch().number()))
        .map(Seat.Taken::machine)
        .orElseThrow(() -> PeerFailure.declined("this node has no copy of shard " + shard));
  }

  private Path folder(int shard) {
    return config.data().resolve("shard-" + shard);
  }
}
