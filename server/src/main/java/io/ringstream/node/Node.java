package io.ringstream.node;

import com.google.common.base.Suppliers;
import io.ringstream.admin.AuditService;
import io.ringstream.admin.IngestFileService;
import io.ringstream.admin.MembershipService;
import io.ringstream.admin.RealmService;
import io.ringstream.admin.SignOnService;
import io.ringstream.admin.TokenService;
import io.ringstream.admin.UnsentRefusals;
import io.ringstream.admin.UpgradeService;
import io.ringstream.admin.backup.BackupHealth;
import io.ringstream.admin.backup.BackupRestoreService;
import io.ringstream.admin.backup.StoredBackupService;
import io.ringstream.admin.backup.write.BackupContext;
import io.ringstream.admin.backup.write.BackupCoordinator;
import io.ringstream.admin.backup.write.BackupWorker;
import io.ringstream.admin.backup.write.DataFolderIds;
import io.ringstream.admin.restore.RestoreContext;
import io.ringstream.admin.restore.RestoreService;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Refusal;
import io.ringstream.api.Status;
import io.ringstream.backup.store.BackupStore;
import io.ringstream.build.BuildWorker;
import io.ringstream.controller.ControllerReplica;
import io.ringstream.controller.client.AlertBlockFiles;
import io.ringstream.controller.client.ArchiveFollower;
import io.ringstream.controller.client.ClientMarks;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.client.Gatherer;
import io.ringstream.controller.client.WatchService;
import io.ringstream.controller.protocol.ControllerMessages.CurrentRevision;
import io.ringstream.controller.protocol.ControllerMessages.GetStatus;
import io.ringstream.controller.protocol.ControllerMessages.IssueFence;
import io.ringstream.controller.protocol.ControllerMessages.Jobs;
import io.ringstream.controller.protocol.ControllerMessages.ReadRevision;
import io.ringstream.controller.protocol.ControllerMessages.ReadUsage;
import io.ringstream.controller.protocol.NewLeader;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.protocol.WatchMessages.Watches;
import io.ringstream.controller.rename.HoldCheck;
import io.ringstream.directory.DirectoryServer;
import io.ringstream.export.ExportContext;
import io.ringstream.export.ExportCoordinator;
import io.ringstream.export.ExportService;
import io.ringstream.export.LinkFeed;
import io.ringstream.export.ShardFiles;
import io.ringstream.export.StoreFailures;
import io.ringstream.home.HomeServer;
import io.ringstream.ingest.BatchRouter;
import io.ringstream.ingest.RefusedBatchTable;
import io.ringstream.ingest.Renamings;
import io.ringstream.job.JobService;
import io.ringstream.job.PolicyRunner;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.migration.ClusterMigration;
import io.ringstream.migration.LocalMigrations;
import io.ringstream.model.Label;
import io.ringstream.node.health.HealthWatchdog;
import io.ringstream.node.health.SilentPeers;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.loop.FatalExit;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.metrics.Metric;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.query.base.BaseReadService;
import io.ringstream.query.groups.GroupQueryService;
import io.ringstream.query.links.LinkQueryService;
import io.ringstream.query.links.LinkQueryStarter;
import io.ringstream.query.stages.ChangeReader;
import io.ringstream.query.stages.HeadClient;
import io.ringstream.ring.RingNode;
import io.ringstream.ring.protocol.RingMessages;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.service.ChangeFeeds;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.ClusterApi.LinkQueries;
import io.ringstream.service.Exports;
import io.ringstream.service.FencingToken;
import io.ringstream.service.SeenHistory;
import io.ringstream.service.SignOnApi;
import io.ringstream.service.StoredBackups;
import io.ringstream.shard.LocalShardReplicas;
import io.ringstream.view.ViewRefresher;
import io.ringstream.view.ViewService;
import io.ringstream.watch.AlertPaths;
import io.ringstream.watch.WatchEnvironment;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles the components of one node, behind its gateway. Every node has all components; the
 * metadata decides which are active.
 */
public final class Node implements ClusterApi {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long STATUS_TIMEOUT_MILLIS = 2_000;
  private static final long FENCE_TIMEOUT_MILLIS = 3_000;

  private final NodeConfig config;
  private final NodeEnvironment world;
  private final long incarnation;
  private final MetadataCache metadataCache;
  private final ClusterClock clock;
  private final ControllerClient controller;
  private final StatusReader status;
  private final ClientMarks clientMarks;
  private final WatchedLinkLookup watchedLinks;
  private final AlertPaths alertPaths;
  private final ControllerReplica replicaHandle;
  private final LocalShardReplicas shards;
  private final DirectoryServer directory;
  private final RingNode ring;
  private final BuildWorker builds;
  private final BatchRouter dispatch;
  private final RefusedBatchTable refusedBatches;
  private final GroupQueryService groupQueries;
  private final LinkQueryService linkQueries;
  private final ViewService views;
  private final JobService service;
  private final TokenService tokens;
  private final SignOnService signOn;
  private final RealmService realms;
  private final IngestFileService ingestFiles;
  private final AuditService audit;
  private final UpgradeService upgrades;
  private final RestoreService restores;
  private final LatencyProbes probes;
  private final CoreLoadProbe coreLoad;
  private final PlannedStop plannedStop;
  private final ClientReadiness readiness = new ClientReadiness();
  private volatile Optional<HealthWatchdog> health = Optional.empty();
  private String lastAdvice = "";

  /** What had been purged when this node last had no file of an ended generation. */
  private int cleanThrough;

  public Node(NodeConfig config, NodeEnvironment given) {
    NodeEnvironment world = given.with(new SilentPeers(given.peers(), given.loops().main()));
    EventLoops loops = world.loops();
    var main = new LoopRpc(world.peers(), loops.main());
    RandomGenerator random = world.random();
    this.config = config;
    this.world = world;
    this.incarnation = random.nextLong();
    this.metadataCache =
        MetadataCache.onLoops(
            config.data().resolve("plan"), loops.main(), world.newBlockingLoop().apply("metadata"));
    this.clock = world.calendar();
    this.controller = new ControllerClient(config, main, metadataCache);
    this.status =
        new StatusReader(loops.main(), controller, new GetStatus(config.id(), incarnation));
    // In a large cluster, a node that gathers has nothing else on this high-priority loop.
    new Gatherer(new LoopRpc(world.peers(), loops.ring()));
    this.clientMarks = new ClientMarks(controller, metadataCache, loops.main());
    world.peers().identify(metadataCache::clusterId, this::refuseFolder);
    metadataCache.watch(loops.main(), it -> world.peers().requireFeatureLevel(it.featureLevel()));
    var renamings = new Renamings();
    var migration =
        new ClusterMigration(main, metadataCache, clock, config.replaceAfter(), renamings);
    this.watchedLinks = new WatchedLinkLookup(main, metadataCache);
    this.alertPaths =
        new AlertPaths(
            new AlertPathSearch(this), config.security().url(config.self()), loops.main());
    this.replicaHandle =
        new ControllerReplica(
            config,
            incarnation,
            main,
            loops.maintenance(),
            world.logs(),
            metadataCache,
            controller,
            clock,
            () -> new Label(random.nextLong(), random.nextLong()),
            new WatchEnvironment(
                new WatchedNameLookup(main, metadataCache),
                watchedLinks,
                alertPaths,
                RelayedWebhookSender.of(main, world.webhooks(), metadataCache, random),
                random,
                renamings,
                AlertBlockFiles.reader(main, metadataCache),
                loops.compiler()),
            migration::reconcile);
    this.shards =
        new LocalShardReplicas(
            config,
            incarnation,
            world.peers(),
            loops,
            world.logs(),
            metadataCache,
            controller,
            world.forest(),
            world.dedup(),
            world.disk(),
            world.ledger(),
            new LocalMigrations(new LoopRpc(world.peers(), loops.maintenance()), metadataCache));
    shards.leaveRoomFor(replicaHandle::watchBytes);
    world.counters().gauge(Metric.INDEX_LAG_LINKS, shards::unindexedLinks);
    world.counters().gauge(Metric.PRODUCER_FILL_RATIO, shards::producerFill);
    world.counters().gauge(Metric.PRODUCER_DISK_BYTES, shards::producerFileBytes);
    this.directory =
        new DirectoryServer(
            config,
            world.peers(),
            loops,
            metadataCache,
            world.forest(),
            world.disk(),
            world.ledger());
    new BaseReadService(world.peers(), loops.query(), directory).start();
    this.ring =
        new RingNode(
            config,
            incarnation,
            world.peers(),
            loops,
            metadataCache,
            controller,
            directory,
            world.ledger(),
            world.counters());
    new HomeServer(config, incarnation, world.peers(), loops, metadataCache, directory);
    var exporting =
        new ExportContext(
            config.id(),
            controller,
            world.backupStores(),
            Suppliers.memoize(() -> world.newBlockingLoop().apply("export")),
            new StoreFailures());
    new ExportCoordinator(exporting, metadataCache, replicaHandle::isActive).start();
    this.builds =
        new BuildWorker(
            config.data(),
            world.peers(),
            loops,
            metadataCache,
            world.forest().buildBytes(),
            shards.generationLinks(),
            directory,
            world.ledger(),
            (export, task, wake) -> new ShardFiles(exporting, export, task, wake));
    this.dispatch =
        new BatchRouter(main, metadataCache, new SplittableRandom(random.nextLong()), clock);
    main.answer(NewLeader.class, this::turnTo);
    this.refusedBatches = new RefusedBatchTable(main, metadataCache::ready);
    var heads = new HeadClient(main, metadataCache);
    this.groupQueries =
        new GroupQueryService(main, heads.reader(RingMessages.MAIN_FOREST), LookupRequest.NO_TOKEN);
    this.linkQueries =
        new LinkQueryService(
            new LinkQueryStarter(
                new LoopRpc(world.peers(), loops.query()),
                loops.compiler(),
                metadataCache,
                groupQueries,
                clock,
                config.budget().queryBytes()),
            loops.main());
    this.views =
        new ViewService(
            loops,
            metadataCache,
            controller,
            clock,
            generation ->
                new GroupQueryService(main, heads.reader(generation), LookupRequest.NO_TOKEN),
            linkQueries);
    new ViewRefresher(
            loops.main(), metadataCache, views, controller, clock, replicaHandle::isActive)
        .start();
    this.service = new JobService(main, loops.compiler(), metadataCache, controller, clock);
    service.startCounts(replicaHandle::isActive);
    var policies =
        new PolicyRunner(
            loops.main(),
            metadataCache,
            service,
            () -> controller.call(new ReadUsage(), STATUS_TIMEOUT_MILLIS),
            clock,
            replicaHandle::isActive,
            replicaHandle::waitsForTime);
    replicaHandle.reportWarnings(
        () ->
            Stream.of(
                    health.map(HealthWatchdog::warnings).orElse(List.of()),
                    migration.warnings(),
                    policies.warnings(),
                    backupHealth().map(BackupHealth::warnings).orElse(List.of()))
                .flatMap(List::stream)
                .toList());
    metadataCache.watch(loops.main(), this::advise);
    metadataCache.watch(
        loops.main(), it -> world.ledger().keepReserveFor(ForestSize.reservedViews(it)));
    this.ingestFiles = new IngestFileService(main, metadataCache, controller);
    this.realms = new RealmService(metadataCache, controller);
    this.signOn =
        new SignOnService(config.id(), metadataCache, controller, clock, replicaHandle::isActive);
    this.tokens = new TokenService(config, loops.main(), metadataCache, controller, clock);
    var inbound =
        new InboundProbe(
            config.self(), world.machine().loop(), world.peers(), controller::cannotCall);
    this.probes = new LatencyProbes(world.machine(), world.peers(), metadataCache, inbound);
    this.coreLoad = new CoreLoadProbe(world.machine().loop(), world.coreLoad());
    replicaHandle.resignWhile(() -> inbound.isUnreachable() || probes.isDiskHung());
    this.upgrades = new UpgradeService(main, metadataCache, controller);
    var refusals =
        new UnsentRefusals(
            config.data(),
            Suppliers.memoize(() -> world.newBlockingLoop().apply("audit")),
            () -> featureLevel() >= FeatureLevels.THIRD);
    this.audit =
        new AuditService(loops.main(), loops.scan(), metadataCache.archive(), controller, refusals);
    new ArchiveFollower(
        new LoopRpc(world.peers(), loops.maintenance()),
        metadataCache,
        controller,
        config.scrubEvery());
    new AlertBlockFiles(
        new LoopRpc(world.peers(), loops.maintenance()),
        metadataCache,
        controller,
        config.data(),
        world.ledger());
    this.plannedStop = new PlannedStop(main, metadataCache, controller, this::nodeReport);
    this.restores =
        new RestoreService(
            new RestoreContext(
                this, groupQueries, main, metadataCache, controller, world.backupStores(), clock),
            dispatch,
            replicaHandle::isActive);
    DataFolderIds.serve(main, config.self(), config.data());
    startBackups(main);
    controller.startHeartbeats(this::nodeReport, clock);
  }

  private RpcRequest.Done turnTo(NewLeader notice) {
    if (notice.group() == ClusterMetadata.CONTROLLER_GROUP) {
      controller.turnTo(notice.node());
    } else {
      dispatch.turnTo(notice.group(), notice.node());
    }
    return RpcRequest.Done.DONE;
  }

  private void startBackups(LoopRpc main) {
    BackupStore.Factory stores = world.backupStores();
    Function<String, EventLoop> newLoop = world.newBlockingLoop();
    new BackupWorker(
        main, () -> newLoop.apply("backup"), metadataCache, shards.backupSource(), stores);
    var context = new BackupContext(world.peers(), metadataCache, controller, this, clock, stores);
    new BackupCoordinator(context, () -> newLoop.apply("backup-plan"), replicaHandle::isActive)
        .start();
    world
        .counters()
        .gauge(
            Metric.BACKUP_POLICIES_OVERDUE,
            () -> backupHealth().map(it -> it.overduePolicies().size()).orElse(0));
    world
        .counters()
        .gauge(
            Metric.BACKUP_LAST_SUCCESS_TIMESTAMP_SECONDS,
            () -> backupHealth().map(it -> it.lastGoodMillis() / 1e3).orElse(0.0));
  }

  private Optional<BackupHealth> backupHealth() {
    return Optional.ofNullable(metadataCache.latest())
        .map(it -> new BackupHealth(it, clock.millis()));
  }

  /** Starts that watchdog. A simulated node has none, since none of its threads can hang. */
  void watchWith(HealthWatchdog watchdog) {
    health = Optional.of(watchdog);
    watchdog.alsoReport(ingestFiles::warnings);
    watchdog.start(metadataCache::latest);
  }

  /** Has other nodes take over this one's work. The process should end when this completes. */
  public CompletableFuture<PlannedStop.Outcome> prepareToStop() {
    return audit.flush().thenCombine(plannedStop.begin(), (_, outcome) -> outcome);
  }

  @Override
  public Links links() {
    return asMember(dispatch);
  }

  @Override
  public RefusedBatches refusedBatches() {
    return refusedBatches;
  }

  @Override
  public Questions questions() {
    metadataCache.requireRestoredLinks();
    return asMember(groupQueries);
  }

  @Override
  public LinkQueries linkQueries() {
    metadataCache.requireRestoredLinks();
    return asMember(linkQueries);
  }

  @Override
  public Views views() {
    return asMember(views);
  }

  @Override
  public Jobs jobs() {
    return asMember(service);
  }

  @Override
  public Nodes nodes() {
    return asMember(new MembershipService(controller));
  }

  @Override
  public Restores restores() {
    return asMember(restores);
  }

  @Override
  public Upgrades upgrades() {
    return asMember(upgrades);
  }

  @Override
  public Watches watches() {
    return asMember(new WatchService(controller, watchedLinks, alertPaths, world.loops().feed()));
  }

  @Override
  public IngestFiles ingestFiles() {
    return ingestFiles;
  }

  @Override
  public Realms realms() {
    return realms;
  }

  @Override
  public Tokens tokens() {
    return tokens;
  }

  @Override
  public SignOnApi signOn() {
    return signOn;
  }

  @Override
  public StoredBackups storedBackups() {
    return asMember(new StoredBackupService(controller, this::nowMillis));
  }

  @Override
  public Exports exports() {
    var feed =
        new LinkFeed(
            new LoopRpc(world.peers(), world.loops().query()), metadataCache, groupQueries);
    return asMember(new ExportService(controller, metadataCache, feed));
  }

  @Override
  public ChangeFeeds changes() {
    var endpoint = new LoopRpc(world.peers(), world.loops().query());
    return asMember(new ChangeReader(endpoint, metadataCache, controller));
  }

  @Override
  public Backups backups() {
    return asMember(
        new BackupRestoreService(
            new LoopRpc(world.peers(), world.loops().scan()),
            metadataCache,
            controller,
            dispatch,
            service,
            new HoldCheck(new Renamings()),
            clock));
  }

  @Override
  public CompletableFuture<List<AuditEntry>> audit(long after, int limit) {
    return audit.read(after, limit);
  }

  @Override
  public CompletableFuture<?> auditForbidden(String token, String request) {
    return audit.recordForbidden(token, request);
  }

  @Override
  public CompletableFuture<Status> status() {
    return status.read();
  }

  @Override
  public int featureLevel() {
    return controller.featureLevel();
  }

  @Override
  public boolean isReady() {
    return controller.isControllerReachable() && readiness.hasCaughtUp();
  }

  @Override
  public boolean isSlow() {
    ClusterMetadata metadata = metadataCache.latest();
    return controller.isStopping()
        || health.filter(HealthWatchdog::isWorseThanOthers).isPresent()
        || (metadata != null && metadata.membership().isSlow(config.id()));
  }

  @Override
  public boolean isSpared() {
    ClusterMetadata metadata = metadataCache.latest();
    return metadata != null && metadata.isSpared(config.id());
  }

  @Override
  public CompletableFuture<FencingToken> fence(String subject) {
    return asMember(controller).call(new IssueFence(subject), FENCE_TIMEOUT_MILLIS);
  }

  @Override
  public SeenHistory seenHistory(String mark, String token, boolean isChange) {
    return clientMarks.of(mark, token, isChange);
  }

  @Override
  public CompletableFuture<Long> revision(String subject) {
    return asMember(controller)
        .call(new ReadRevision(subject), FENCE_TIMEOUT_MILLIS)
        .thenApply(CurrentRevision::number);
  }

  @Override
  public long nowMillis() {
    if (!clock.isCurrent()) {
      throw Refusal.unavailable("This node has yet to learn the time from the others.");
    }
    return clock.millis();
  }

  @Override
  public void requireMember() {
    ClusterMetadata metadata = metadataCache.latest();
    if (metadata != null && metadata.membership().member(config.id()).isEmpty()) {
      throw Refusal.unavailable(metadata.membership().whyOutside(config.id()));
    }
  }

  private <T> T asMember(T service) {
    requireMember();
    return service;
  }

  /** A node that has reached its own controller is not the one that is wrong. */
  private void refuseFolder(List<Integer> others) {
    if (controller.lastMetadataAtMillis().isEmpty()) {
      throw FatalExit.refusing(
          "The folder %s belongs to another cluster than the folders of nodes %s, though both are named %s: if theirs is the cluster that you want, give this node an empty folder."
              .formatted(config.data(), others, config.cluster()));
    }
  }

  /** Logs once what the operator must do, given this node's state in the metadata. */
  private void advise(ClusterMetadata metadata) {
    String advice = "";
    if (metadata.membership().member(config.id()).isEmpty()) {
      advice = metadata.membership().whyOutside(config.id());
    } else if (config.members().size() == 1 && metadata.membership().members().size() > 1) {
      advice =
          "Add the other nodes to the members setting: if this node lost its disk, it would found a new cluster.";
    }
    if (!advice.isEmpty() && !advice.equals(lastAdvice)) {
      LOG.warn(advice);
    }
    lastAdvice = advice;
  }

  private NodeReport nodeReport() {
    ClusterMetadata metadata = metadataCache.latest();
    int purged = metadata == null ? 0 : shards.purgedThrough(metadata);
    if (metadata != null
        && ring.hasOnlyGenerationsOf(metadata)
        && directory.hasOnlyGenerationsOf(metadata)
        && builds.hasOnlyGenerationsOf(metadata)) {
      cleanThrough = purged;
    }
    int purgedThrough = Math.min(purged, cleanThrough);
    List<NodeReport.ReplicaStatus> replicas =
        Stream.concat(replicaHandle.nodeReport().stream(), shards.nodeReport().stream()).toList();
    if (metadata != null) {
      readiness.note(metadataCache.ready().contains(config.id()), replicas, metadata);
    }
    return new NodeReport(
        incarnation,
        metadata == null ? 0 : metadata.version(),
        shards.diskReport(),
        world.forest().stageCapacity(),
        purgedThrough,
        replicas,
        ring.nodeReport(),
        directory.report(),
        probes.delays(health.map(HealthWatchdog::overdueMillis).orElse(0)),
        featureLevel() >= FeatureLevels.THIRD ? coreLoad.averages() : null);
  }
}
