package io.ringstream.node;

import com.github.luben.zstd.util.Native;
import com.sun.management.OperatingSystemMXBean;
import io.ringstream.config.ConfigFile;
import io.ringstream.config.MemoryBudget;
import io.ringstream.config.NodeConfig;
import io.ringstream.config.StartFailure;
import io.ringstream.consensus.RatisLogs;
import io.ringstream.forest.ForestLimits;
import io.ringstream.forest.Stage;
import io.ringstream.gateway.Gateway;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Halt;
import io.ringstream.net.Loops;
import io.ringstream.net.TcpPeers;
import io.ringstream.net.ThreadLoop;
import io.ringstream.net.Tls;
import io.ringstream.net.Watchdog;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** The node's process. Its one argument is the configuration file. */
public final class Main {
  /** What one request of a head may take of a shard's heap: about five megabytes. */
  private static final int FEED_LABELS = 1 << 16;

  private Main() {}

  public static void main(String[] args) {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (failure instanceof VirtualMachineError) {
            throw Halt.because("the thread " + thread.getName() + " failed", failure);
          }
          LoggerFactory.getLogger(Main.class)
              .error("The thread {} failed", thread.getName(), failure);
        });
    try {
      start(ConfigFile.read(Path.of(args[0])));
    } catch (StartFailure failure) {
      System.err.println(failure.getMessage());
      System.exit(2);
    } catch (RuntimeException | LinkageError failure) {
      throw Halt.because("the node could not start", failure);
    }
  }

  private static void start(NodeConfig config) {
    requireZstd();
    Tls tls = Tls.of(config);
    Loops loops = ThreadLoop.forNode();
    Watchdog.watch(loops.main(), new ThreadLoop("watchdog"));
    var folder = new DataFolder(config, loops.upkeep());
    var peers = new TcpPeers(config, tls);
    var logs = new RatisLogs(new Endpoint(peers, loops.main()), config.trustDisk());
    var world =
        new Surroundings(
            peers,
            loops,
            logs,
            new SecureRandom(),
            InstantSource.system(),
            folder::disk,
            new HttpWebhookSender(),
            machine(folder),
            peers.counters(),
            forestLimits(config.budget()));
    Gateway.start(config, tls, new Node(config, world), peers.counters());
    LoggerFactory.getLogger(Main.class)
        .info("Node {} listens on port {}", config.id(), config.self().httpPort());
  }

  private static Probes.Machine machine(DataFolder folder) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    var syncs = new ThreadLoop("disk-probe");
    return new Probes.Machine(
        new ThreadLoop("probes"),
        () -> TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime()),
        () -> CompletableFuture.runAsync(folder::syncProbe, syncs));
  }

  /** Without it a node would seem well, until the first batch that is worth compressing. */
  private static void requireZstd() {
    try {
      Native.load();
    } catch (LinkageError failure) {
      throw new StartFailure(
          "Cannot run zstd from %s: name a folder that is not mounted noexec, with RINGSTREAM_JAVA_OPTS=-Djava.io.tmpdir=FOLDER. (%s)"
              .formatted(
                  System.getProperty("java.io.tmpdir"),
                  String.valueOf(failure.getMessage()).lines().findFirst().orElse("")));
    }
  }

  private static ForestLimits forestLimits(MemoryBudget budget) {
    return new ForestLimits(
        Stage.capacityOf(budget.stageBytes()),
        budget.filterCacheBytes(),
        budget.labelCacheBytes(),
        FEED_LABELS);
  }
}
