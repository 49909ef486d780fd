package io.ringstream.shard;

import io.ringstream.controller.MinAppendInterval;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.ReadFloor;
import io.ringstream.controller.protocol.NewLeader;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.ShardEpoch;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ScrubSchedule;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.MemberElectionState;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.dedup.DedupSettings;
import io.ringstream.shard.dedup.ProducerMaintenance;
import io.ringstream.shard.index.BuildYieldingLoop;
import io.ringstream.shard.index.IndexCopier;
import io.ringstream.shard.index.IndexService;
import io.ringstream.shard.index.Indexer;
import io.ringstream.shard.index.PairCounter;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import io.ringstream.shard.protocol.SharedSaves;
import io.ringstream.shard.read.BackupSource;
import io.ringstream.shard.read.GenerationLinks;
import io.ringstream.shard.read.RangeService;
import io.ringstream.shard.read.ShardReadService;
import io.ringstream.shard.read.WatermarkLinkReader;
import io.ringstream.shard.scan.ScanService;
import io.ringstream.shard.state.AppendResult;
import io.ringstream.shard.state.ReplicaMigration;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.write.AppendQueue;
import io.ringstream.shard.write.FollowerHealth;
import io.ringstream.shard.write.ShardLeader;
import io.ringstream.shard.write.TokenRateLimiter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens and runs the shard replicas that the metadata assigns to this node. */
public final class LocalShardReplicas {
  private static final long SNAPSHOT_BYTES = 16 << 20;
  private static final long TICK_MILLIS = 200;
  private static final long FLOOR_TIMEOUT_MILLIS = 1_000;
  private static final long FLOOR_RETRY_MILLIS = 50;

  /** Two seconds, which an ordinary election does not take. */
  private static final int LEADERLESS_TICKS = 10;

  private final NodeConfig config;
  private final long incarnation;
  private final LoopRpc main;
  private final LoopRpc maintenance;
  private final EventLoop indexLoop;
  private final ReplicatedLog.Factory logs;
  private final MetadataCache metadataCache;
  private final ControllerClient controller;
  private final ReplicaMigration.Factory migrations;
  private final AppendQueue.MemoryPool memoryPool;
  private final DedupSettings dedup;
  private final ShardReadService reads;
  private final DiskLedger ledger;
  private final ReplicaReadiness readiness;
  private final DiskReporter diskReporter;
  private final Map<Integer, Replica> replicas = new ConcurrentHashMap<>();
  private long arrangedVersion;
  private long openings;

  private static final class Replica {
    final RaftReplicaHandle<List<AppendResult>, ShardStateMachine> replicaHandle;
    final TokenRateLimiter rates = new TokenRateLimiter();
    RaftReplicaHandle.@Nullable Open<List<AppendResult>, ShardStateMachine> maintained;
    volatile @Nullable ReplicaMaintenance maintenance;
    @Nullable ShardLeader shardLeader;
    boolean hasIndexer;
    int leaderlessTicks;
    long opening;

    Replica(RaftReplicaHandle<List<AppendResult>, ShardStateMachine> replicaHandle) {
      this.replicaHandle = replicaHandle;
    }
  }

  public LocalShardReplicas(
      NodeConfig config,
      long incarnation,
      Rpc peers,
      EventLoops loops,
      ReplicatedLog.Factory logs,
      MetadataCache metadataCache,
      ControllerClient controller,
      ForestMemoryLimits forest,
      DedupSettings dedup,
      Supplier<NodeReport.Disk> disk,
      DiskLedger ledger,
      ReplicaMigration.Factory migrations) {
    this.ledger = ledger;
    this.readiness = new ReplicaReadiness(config.id(), metadataCache);
    this.diskReporter = new DiskReporter(disk);
    this.migrations = migrations;
    this.config = config;
    this.incarnation = incarnation;
    this.main = new LoopRpc(peers, loops.main());
    this.maintenance = new LoopRpc(peers, loops.maintenance());
    this.indexLoop =
        new BuildYieldingLoop(
            loops.index(), () -> metadataCache.metadata().forests().building() != null);
    this.logs = logs;
    this.metadataCache = metadataCache;
    this.controller = controller;
    this.dedup = dedup;
    this.memoryPool = new AppendQueue.MemoryPool(config.budget().appendQueueBytes());
    this.reads =
        new ShardReadService(
            new LoopRpc(peers, loops.feed()),
            loops.workers(),
            new LoopRpc(peers, loops.scan()),
            new LoopRpc(peers, loops.query()),
            metadataCache,
            this::machine,
            forest);
    new ReplicaLender(
            metadataCache,
            maintenance.loop(),
            new RangeService(metadataCache, this::machine, shard -> machine(shard, _ -> true)),
            shard -> machine(shard).archive(),
            this::loans)
        .serve(new LoopRpc(peers, loops.scan()));
    new ScanService(new LoopRpc(peers, loops.query()), this::reader, config.budget().scanBytes());
    new IndexService(
        main, new LoopRpc(peers, loops.scan()), metadataCache, shard -> machine(shard).index());
    main.serve(Save.class, this::save);
    new SharedSaves(main, this::save, incarnation).serve();
    metadataCache.watch(main.loop(), this::arrange);
    ScrubSchedule.repeat(
        main.loop(),
        config.scrubEvery(),
        () -> replicas.values().forEach(replica -> replica.replicaHandle.scrub()));
    main.loop().every(TICK_MILLIS, () -> replicas.forEach(this::tick));
  }

  /** Keeps the queues of batches within the memory that watches and producers leave. */
  public void leaveRoomFor(LongSupplier watchBytes) {
    main.loop()
        .every(
            TICK_MILLIS,
            () -> {
              long tables =
                  machines().mapToLong(machine -> machine.producers().recentHeapBytes()).sum();
              memoryPool.limitTo(
                  config
                      .budget()
                      .appendQueueBytes(watchBytes.getAsLong(), dedup.bytesWithFilters(tables)));
            });
  }

  public BackupSource backupSource() {
    return reads.backupSource();
  }

  public GenerationLinks.Reader generationLinks() {
    return reads::readFor;
  }

  public List<NodeReport.ReplicaStatus> nodeReport() {
    var all = new ArrayList<NodeReport.ReplicaStatus>();
    new TreeMap<>(replicas)
        .forEach(
            (shard, replica) ->
                all.add(
                    replica
                        .replicaHandle
                        .taken()
                        .map(taken -> status(shard, replica, taken))
                        .orElse(NodeReport.ReplicaStatus.closed(shard))));
    return all;
  }

  public NodeReport.Disk diskReport() {
    return diskReporter.report(
        () ->
            replicas.values().stream()
                .map(replica -> replica.maintenance)
                .filter(Objects::nonNull)
                .map(ReplicaMaintenance::size)
                .toList());
  }

  /** Any thread may call. */
  public long unindexedLinks() {
    return machines().mapToLong(LocalShardReplicas::unindexedLinksOf).sum();
  }

  private static long unindexedLinksOf(ShardStateMachine machine) {
    return machine.index().unindexed(machine.store().end());
  }

  /**
   * The share of its limit of producer names that this node's fullest shard has used. Any thread
   * may call.
   */
  public double producerFill() {
    return machines().mapToDouble(this::producerFillOf).max().orElse(0);
  }

  /** Any thread may call. */
  public long producerFileBytes() {
    return machines().mapToLong(machine -> machine.archive().bytes()).sum();
  }

  private Stream<ShardStateMachine> machines() {
    return replicas.values().stream()
        .flatMap(replica -> replica.replicaHandle.taken().stream())
        .map(RaftReplicaHandle.Open::machine);
  }

  private double producerFillOf(ShardStateMachine machine) {
    return (double) machine.producers().names() / dedup.maxNames();
  }

  /** Producers that no replica has hold none back, or no node would be ready until they expired. */
  private NodeReport.ReplicaStatus status(
      int shard,
      Replica replica,
      RaftReplicaHandle.Open<List<AppendResult>, ShardStateMachine> taken) {
    ShardStateMachine machine = taken.machine();
    var status =
        NodeReport.ReplicaStatus.of(
                shard,
                taken.log(),
                readiness.canServeAll(shard, machine) && !machine.archive().awaitsFiles())
            .with(
                new NodeReport.Producers(
                    producerFillOf(machine), machine.archive().isLostEverywhere()))
            .withUnindexed(unindexedLinksOf(machine));
    ReplicaMaintenance upkeep = replica.maintenance;
    return controller.featureLevel() < FeatureLevels.FOURTH
        ? status
        : status.withShortfalls(
            Optional.ofNullable(replica.shardLeader).map(ShardLeader::uncounted).orElse(List.of()),
            upkeep == null ? null : upkeep.stuckOn());
  }

  private LeaverLoans loans(int shard) {
    return Optional.ofNullable(replicas.get(shard))
        .filter(_ -> !controller.isRemoved())
        .map(replica -> replica.maintenance)
        .orElseThrow(() -> RpcException.declined("this node has no replica of shard " + shard))
        .loans();
  }

  private void maintainProducers(
      int shard,
      Replica replica,
      RaftReplicaHandle.Open<List<AppendResult>, ShardStateMachine> taken) {
    new ProducerMaintenance(
        new ProducerMaintenance.Node(
            maintenance,
            metadataCache::metadata,
            dedup,
            config.scrubEvery(),
            ledger,
            config::acceptsLoss),
        new ProducerMaintenance.Replica(
            shard,
            replica.opening,
            taken.log(),
            taken.machine().archive(),
            () -> replica.replicaHandle.taken().orElse(null) == taken));
  }

  /** How many of the metadata's first jobs every replica on this node has purged. */
  public int purgedThrough(ClusterMetadata metadata) {
    return arrangedVersion != metadata.version()
        ? 0
        : replicas.entrySet().stream()
            .mapToInt(
                replica ->
                    replica
                        .getValue()
                        .replicaHandle
                        .taken()
                        .map(taken -> readiness.purgedThrough(replica.getKey(), taken.machine()))
                        .orElse(0))
            .reduce(metadata.jobs().ended(), Math::min);
  }

  private void arrange(ClusterMetadata metadata) {
    for (int shard = 0; shard < metadata.placements().shards().size(); shard++) {
      ReplicaPlacement placement = metadata.placements().placement(shard);
      Path folder = folder(shard);
      if (!replicas.containsKey(shard)
          && (placement.holders().contains(config.id()) || Files.exists(folder))) {
        int number = shard;
        Supplier<ShardStateMachine> machine = () -> newMachine(number);
        replicas.put(
            shard,
            new Replica(
                new RaftReplicaHandle<>(
                    shard, folder, SNAPSHOT_BYTES, logs, maintenance.loop(), machine)));
      }
    }
    replicas.forEach(this::tick);
    arrangedVersion = metadata.version();
  }

  /**
   * A copy of a running node can have segments from before a purge, and the record of that purge.
   * So a copy purges all jobs again, unless it is alone and has lost some of those. The jobs that
   * were migrated are not repeated, since the store has its own record of those.
   */
  private ShardStateMachine newMachine(int shard) {
    ClusterMetadata metadata = metadataCache.metadata();
    var machine =
        new ShardStateMachine(
            folder(shard),
            metadata.placements().routing().founded(),
            metadata.placements().placement(shard).epoch().supersedingTerms());
    boolean canGetAllJobs =
        metadata.membership().members().size() > 1
            || metadataCache.archive().jobs().last() >= metadata.jobs().retired();

    if (canGetAllJobs && logs.isCopy(folder(shard).resolve("log"))) {
      machine.forgetPurgesAfter(metadata.migratedJobs());
    }
    return machine;
  }

  private void tick(int shard, Replica replica) {
    ReplicaPlacement placement = metadataCache.metadata().placements().placement(shard);
    if (placement.holders().contains(config.id())) {
      if (mayOpen(placement)) {
        replica.replicaHandle.take(
            placement.members(),
            placement.joinersOf(config.id()),
            placement.isAtRest(),
            placement.epoch().seenBy(incarnation));
        askIfJoinersAreNeeded(shard, replica);
      }
    } else if (replica.replicaHandle.isVacated()) {
      replicas.remove(shard);
    } else if (controller.isConfirmed(metadataCache.metadata())) {
      replica.replicaHandle.leave();
    }
    replica
        .replicaHandle
        .taken()
        .ifPresent(
            taken -> {
              if (controller.featureLevel() >= FeatureLevels.FOURTH) {
                taken.machine().tellLeaderOfSkippedData();
              }
              reconfigure(shard, placement, taken.log());
              applyAcknowledged(shard, replica, taken);
              if (replica.maintained != taken) {
                replica.maintained = taken;
                replica.opening = incarnation + ++openings;
                fetchFloor(floorRead(shard, replica), replica, taken);
                replica.maintenance =
                    new ReplicaMaintenance(
                        shard,
                        folder(shard),
                        maintenance,
                        metadataCache,
                        replica.replicaHandle,
                        taken,
                        config.scrubEvery(),
                        indexSettings(),
                        ledger,
                        migrations);
                maintainProducers(shard, replica, taken);
                replica.hasIndexer = false;
              }
              // The migration can add links to a span, which an indexer would not notice.
              if (!replica.hasIndexer
                  && metadataCache.metadata().inheritance().migration().hasBegun()
                  && !readiness.awaitsMigration(shard, taken.machine())) {
                replica.hasIndexer = true;
                startIndexing(shard, taken);
              }
            });
    shardLeader(shard, replica).ifPresent(ShardLeader::tick);
  }

  private Indexer.Settings indexSettings() {
    return Indexer.Settings.of(
        WatermarkLinkReader.seedOf(metadataCache.metadata()), config.budget().indexBytes());
  }

  private void startIndexing(
      int shard, RaftReplicaHandle.Open<List<AppendResult>, ShardStateMachine> taken) {
    var replica =
        new IndexCopier.Replica(
            shard, taken.machine().store(), taken.machine().index(), taken.log()::isReadableIn);
    var copier = new IndexCopier(replica, maintenance, metadataCache, indexSettings(), ledger);
    new Indexer(indexLoop, replica.store(), replica.index(), indexSettings(), ledger, copier);
    // Questions go first to the replica that indexes, so the others are spared the counting.
    BooleanSupplier mayCount =
        () ->
            !copier.suffice()
                && replica.index().unindexed(replica.store().end()) <= ScanService.FAR_BEHIND_LINKS;
    new PairCounter(
        indexLoop,
        replica.store(),
        taken.machine().pairCounts(),
        indexSettings(),
        ledger,
        mayCount);
  }

  /** A sole member elects itself, so it must be sure that its group has not grown since. */
  private boolean mayOpen(ReplicaPlacement placement) {
    return !placement.members().equals(List.of(config.id()))
        || controller.isConfirmed(metadataCache.metadata());
  }

  /**
   * A sole member whose log has all that was acknowledged need not wait for a silent joiner. A
   * controller of one member cannot tell, since it may be on the same older disk.
   */
  private void askIfJoinersAreNeeded(int shard, Replica replica) {
    if (replica.replicaHandle.waitsForJoiners()
        && !metadataCache.metadata().placements().control().members().equals(List.of(config.id()))
        && replica.leaderlessTicks++ % LEADERLESS_TICKS == 0) {
      main.loop()
          .when(
              controller.call(floorRead(shard, replica), FLOOR_TIMEOUT_MILLIS),
              replica.replicaHandle::learnFloor,
              _ -> {});
    }
  }

  /**
   * A log that has just been opened takes no part in its group until the controller has answered.
   */
  private void fetchFloor(
      ReadFloor read,
      Replica replica,
      RaftReplicaHandle.Open<List<AppendResult>, ShardStateMachine> taken) {
    if (replica.replicaHandle.taken().orElse(null) == taken) {
      main.loop()
          .when(
              controller.call(read, FLOOR_TIMEOUT_MILLIS),
              floor ->
                  epochOf(read.shard(), replica, taken)
                      .ifPresent(
                          epoch -> {
                            taken.log().learnFloor(epoch.floorAt(floor));
                            // After a power cut, the replica can then replay its log while a leader
                            // is elected.
                            commitThrough(floor, epoch, taken.log());
                          }),
              _ -> main.loop().after(FLOOR_RETRY_MILLIS, () -> fetchFloor(read, replica, taken)));
    }
  }

  /** Empty if that log has been closed, or is about to be opened in a later epoch. */
  private Optional<ShardEpoch> epochOf(
      int shard,
      Replica replica,
      RaftReplicaHandle.Open<List<AppendResult>, ShardStateMachine> taken) {
    return Optional.of(metadataCache.metadata().placements().placement(shard).epoch())
        .filter(_ -> replica.replicaHandle.taken().orElse(null) == taken)
        .filter(epoch -> epoch.number() == replica.replicaHandle.openedEpoch());
  }

  /**
   * An entry from before an open gap may be given up. A log that stops short of the acknowledged
   * entry, but in its term, is a prefix of that leader's log and so is committed.
   */
  private static void commitThrough(
      LogEntryId acknowledged, ShardEpoch epoch, ReplicatedLog<?> log) {
    if (epoch.openGap(acknowledged).isEmpty()) {
      log.commitThrough(
          log.candidacy()
              .map(MemberElectionState::lastEntry)
              .filter(
                  last -> last.term() == acknowledged.term() && last.index() < acknowledged.index())
              .orElse(acknowledged));
    }
  }

  private ReadFloor floorRead(int shard, Replica replica) {
    return new ReadFloor(shard, config.id(), replica.opening);
  }

  /** A shard without a majority takes no links, but its last replica can still feed the ring. */
  private void applyAcknowledged(
      int shard,
      Replica replica,
      RaftReplicaHandle.Open<List<AppendResult>, ShardStateMachine> taken) {
    ReplicatedLog<?> log = taken.log();
    if (log.leader() != RpcException.NOBODY) {
      replica.leaderlessTicks = 0;
    } else if (++replica.leaderlessTicks % LEADERLESS_TICKS == 0) {
      main.loop()
          .when(
              controller.call(floorRead(shard, replica), FLOOR_TIMEOUT_MILLIS),
              floor ->
                  epochOf(shard, replica, taken)
                      .ifPresent(epoch -> commitThrough(floor, epoch, log)),
              _ -> {});
    }
  }

  /**
   * The first member of a placement leads if it is fit to, and a node that is slow or has moved out
   * of reach leads nothing.
   */
  private void reconfigure(int shard, ReplicaPlacement placement, ReplicatedLog<?> log) {
    List<Integer> fit = metadataCache.fitToLead(shard);
    log.reconfigure(placement.target(), fit.contains(placement.target().getFirst()));
    ClusterMetadata metadata = metadataCache.metadata();
    if (metadata.membership().isSlow(config.id())
        || (metadata.membership().hasMoved(config.self()) && !fit.contains(config.id()))) {
      log.handOver(fit);
    } else if (metadata.isSpared(config.id()) && !fit.isEmpty() && !fit.contains(config.id())) {
      // The second member gets one of this node's homes.
      log.handOver(List.of(fit.getLast()));
    }
  }

  /** Starts or stops the {@link ShardLeader} when this replica gains or loses Raft leadership. */
  private Optional<ShardLeader> shardLeader(int shard, Replica replica) {
    var leading = replica.replicaHandle.taken().filter(taken -> taken.log().isLeader());
    if (replica.shardLeader != null && (leading.isEmpty() || replica.shardLeader.hasEnded())) {
      replica.shardLeader.end();
      replica.shardLeader = null;
    }
    if (replica.shardLeader == null && leading.isPresent()) {
      LongSupplier tableBytes =
          () -> {
            ClusterMetadata metadata = metadataCache.metadata();
            return dedup.tableBytes(
                metadata.placements().shards().size(), metadata.membership().members().size());
          };
      replica.shardLeader =
          new ShardLeader(
              shard,
              main,
              leading.get(),
              controller,
              node -> FollowerHealth.of(node, metadataCache),
              epochOf(shard, replica, leading.get()).flatMap(ShardEpoch::firstGap).orElse(null),
              new ShardLeader.Limits(
                  MinAppendInterval.SHARD_MILLIS, dedup, tableBytes, memoryPool));
      NewLeader.announce(main.peers(), metadataCache.metadata(), shard, leading.get().log());
    }
    return Optional.ofNullable(replica.shardLeader);
  }

  private CompletableFuture<Saved> save(Save save) {
    Replica replica = replicas.get(save.shard());
    if (replica == null) {
      throw RpcException.notLeader(RpcException.NOBODY);
    }
    ShardLeader leader =
        shardLeader(save.shard(), replica)
            .orElseThrow(
                () ->
                    RpcException.notLeader(
                        replica
                            .replicaHandle
                            .taken()
                            .map(taken -> taken.log().leader())
                            .orElse(RpcException.NOBODY)));
    if (save.isProbe()) {
      return leader.probe(save);
    }
    replica.rates.admit(save, metadataCache.metadata(), main.loop().nowMillis());
    return leader.save(save);
  }

  private WatermarkLinkReader reader(int shard, long watermark, long metadataVersion) {
    ClusterMetadata metadata = metadataCache.atLeast(metadataVersion);
    return new WatermarkLinkReader(metadataCache, metadata, shard, machine(shard), watermark);
  }

  /**
   * A new epoch may put other links at positions beyond the last watermark. So a reader must first
   * make sure that this node's metadata is as new as its positions. A removed node's metadata lacks
   * the jobs, so it reads nothing.
   */
  private ShardStateMachine machine(int shard) {
    return machine(
        shard,
        taken ->
            taken
                    .log()
                    .isReadableIn(
                        metadataCache.metadata().placements().placement(shard).epoch().number())
                && !readiness.mayHaveGivenUpLinks(shard, taken.machine()));
  }

  private ShardStateMachine machine(
      int shard, Predicate<RaftReplicaHandle.Open<?, ShardStateMachine>> isUsable) {
    return Optional.ofNullable(replicas.get(shard))
        .filter(_ -> !controller.isRemoved())
        .flatMap(replica -> replica.replicaHandle.taken())
        .filter(isUsable)
        .map(RaftReplicaHandle.Open::machine)
        .filter(replica -> !readiness.missedTheMigration(shard, replica))
        .orElseThrow(() -> RpcException.declined("this node has no replica of shard " + shard));
  }

  private Path folder(int shard) {
    return config.data().resolve("shard-" + shard);
  }
}
