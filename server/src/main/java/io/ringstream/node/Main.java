package io.ringstream.node;

import com.github.luben.zstd.util.Native;
import com.sun.management.OperatingSystemMXBean;
import io.ringstream.backup.store.BackupStore;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.forest.Stage;
import io.ringstream.gateway.Gateway;
import io.ringstream.gateway.audit.QuestionLog;
import io.ringstream.node.health.HealthWatchdog;
import io.ringstream.platform.config.ConfigFile;
import io.ringstream.platform.config.CoreBudget;
import io.ringstream.platform.config.MemoryBudget;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.SecurityConfig;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.loop.AwaitedThreads;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.EventLoopWatchdog;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.loop.FatalExit;
import io.ringstream.platform.loop.LogOutput;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ScrubSchedule;
import io.ringstream.platform.loop.ThreadEventLoop;
import io.ringstream.platform.metrics.Metric;
import io.ringstream.platform.os.CompilerPriority;
import io.ringstream.platform.os.CoreLoad;
import io.ringstream.platform.os.ThreadPriorities;
import io.ringstream.platform.raft.RatisLogFactory;
import io.ringstream.platform.rpc.TcpRpc;
import io.ringstream.platform.rpc.TlsContexts;
import io.ringstream.shard.dedup.DedupSettings;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The node's process. Its argument is the configuration file. A training run passes several, so
 * that one JVM sees every role.
 */
public final class Main {
  /** What one request of a head may take of a shard's heap: about ten megabytes. */
  private static final int FEED_LABELS = 1 << 17;

  /** Once a node is ready, the ring needs about this long to load its stages and answer. */
  private static final long RING_START_MILLIS = 2_000;

  private static final long MAX_START_MILLIS = 15_000;
  private static final long READY_POLL_MILLIS = 200;

  private Main() {}

  public static void main(String[] args) {
    LogOutput output = LogOutput.install();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (failure instanceof VirtualMachineError) {
            throw FatalExit.because("the thread " + thread.getName() + " failed", failure);
          }
          LoggerFactory.getLogger(Main.class)
              .error("The thread {} failed", thread.getName(), failure);
        });
    try {
      for (String file : args) {
        start(ConfigFile.read(Path.of(file)), output);
      }
    } catch (RuntimeException | LinkageError failure) {
      throw FatalExit.because("the node could not start", failure);
    }
  }

  private static void start(NodeConfig stated, LogOutput output) {
    Runnable restoreCompiler =
        CompilerPriority.lower(stated.members().size() >= CoreBudget.MIN_MEMBERS_FOR_SHORT_WAITS);
    requireZstd();
    TlsContexts tls = TlsContexts.of(stated);
    EventLoops loops = ThreadEventLoop.forNode(stated.cores().count());
    var watchdog = new ThreadEventLoop("watchdog");
    loops.besidesMain().forEach(loop -> EventLoopWatchdog.watchForSpinning(loop, watchdog));
    EventLoopWatchdog.watchForDeadlocks(watchdog);
    var folder = new DataFolder(stated, loops.maintenance());
    NodeConfig config = folder.configOfThisStart();
    var smallFiles =
        new SmallFileScrubber(config.data(), new DataFolderIdentity(config.cluster(), config.id()));
    ScrubSchedule.repeat(loops.maintenance(), config.scrubEvery(), smallFiles::scrub);
    var peers = new TcpRpc(config, tls);
    Gateway.requireFreePort(config);
    SecurityConfig.LogFolder logFolder = config.security().questionLog();
    QuestionLog questions =
        logFolder == null
            ? null
            : QuestionLog.start(
                config.id(),
                logFolder,
                lost -> peers.counters().add(Metric.UNLOGGED_QUESTIONS_TOTAL, lost));
    var logs =
        new RatisLogFactory(
            new LoopRpc(peers, loops.main()), config.diskTrust().trust(), folder.ledger());
    var health =
        new HealthWatchdog(new WatchedProcess(folder, peers, logs, output, tls), peers, watchdog);
    EventLoopWatchdog.watch(loops.main(), watchdog, health::isInCharge);
    var clock = new ClusterClock(InstantSource.system(), loops.main()::nowMillis);
    loops
        .maintenance()
        .every(LastTimeFile.CHECK_EVERY_MILLIS, new LastTimeFile(config.data(), clock)::update);
    var world =
        new NodeEnvironment(
            peers,
            loops,
            logs,
            new SecureRandom(),
            clock,
            folder::disk,
            folder.ledger(),
            new HttpWebhookSender(),
            ThreadEventLoop::deferring,
            BackupStore.Factory.of(System.getenv()),
            machine(folder),
            new CoreLoad(Path.of("/proc"))::sample,
            peers.counters(),
            forestLimits(config),
            DedupSettings.standard(loops.main()::nowMillis));
    var node = new Node(config, world);
    node.watchWith(health);
    afterStart(node, watchdog, MAX_START_MILLIS, restoreCompiler);
    if (config.members().size() >= CoreBudget.MIN_MEMBERS_FOR_SHORT_WAITS) {
      List<Executor> awaited = List.of(peers.thread(), loops.main(), loops.ring(), loops.feed());
      afterStart(
          node,
          watchdog,
          Long.MAX_VALUE,
          () -> {
            AwaitedThreads.putFirst(awaited, loops.main());
            loops.directory().execute(ThreadPriorities::stepBack);
            loops.bulk().execute(ThreadPriorities::stepBack);
          });
    }
    Gateway gateway = Gateway.start(config, tls, node, peers.counters(), questions);
    EventLoopWatchdog.watchForSpinning(gateway.eventLoop(), watchdog);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node, questions), "planned-stop"));
    LoggerFactory.getLogger(Main.class)
        .info("Node {} listens on port {}", config.id(), config.self().httpPort());
  }

  private static void stop(Node node, @Nullable QuestionLog questions) {
    awaitHandOver(node);
    if (questions != null) {
      questions.close();
    }
    LogOutput.drain();
  }

  /** The time limit holds even if the node's main loop is stuck. */
  private static void awaitHandOver(Node node) {
    node.prepareToStop()
        .completeOnTimeout(
            PlannedStop.Outcome.OUT_OF_TIME,
            PlannedStop.LIMIT_MILLIS + READY_POLL_MILLIS,
            TimeUnit.MILLISECONDS)
        .join();
  }

  private static void afterStart(Node node, EventLoop loop, long leftMillis, Runnable task) {
    if (node.isReady() || leftMillis <= 0) {
      loop.after(RING_START_MILLIS, task);
    } else {
      loop.after(
          READY_POLL_MILLIS, () -> afterStart(node, loop, leftMillis - READY_POLL_MILLIS, task));
    }
  }

  private static LatencyProbes.Machine machine(DataFolder folder) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    var syncs = new ThreadEventLoop("disk-probe");
    return new LatencyProbes.Machine(
        new ThreadEventLoop("probes"),
        () -> TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime()),
        () -> CompletableFuture.runAsync(folder::syncProbe, syncs));
  }

  /** Without it a node would seem well, until the first batch that is worth compressing. */
  private static void requireZstd() {
    try {
      Native.load();
    } catch (LinkageError failure) {
      throw new StartupException(
          "Cannot run zstd from %s: name a folder that is not mounted noexec, with RINGSTREAM_JAVA_OPTS=-Djava.io.tmpdir=FOLDER. (%s)"
              .formatted(
                  System.getProperty("java.io.tmpdir"),
                  String.valueOf(failure.getMessage()).lines().findFirst().orElse("")));
    }
  }

  private static ForestMemoryLimits forestLimits(NodeConfig config) {
    MemoryBudget budget = config.budget();
    return new ForestMemoryLimits(
        Stage.capacityOf(DataFolder.stageBytes(config)),
        budget.filterCacheBytes(),
        budget.labelCacheBytes(),
        FEED_LABELS,
        budget.buildBytes());
  }
}
