package io.ringstream.node;

import io.ringstream.node.health.HealthWatchdog;
import io.ringstream.platform.disk.DiskCalls;
import io.ringstream.platform.disk.FailedReads;
import io.ringstream.platform.loop.FatalExit;
import io.ringstream.platform.loop.LogOutput;
import io.ringstream.platform.raft.RatisLogFactory;
import io.ringstream.platform.rpc.TcpRpc;
import io.ringstream.platform.rpc.TlsContexts;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A real node, as its {@link HealthWatchdog} sees it. Only the watchdog's loop calls it. */
final class WatchedProcess implements HealthWatchdog.Host {
  private static final int LOG_BLOCKED_AFTER_SECONDS = 10;

  private final DataFolder folder;
  private final TcpRpc peers;
  private final RatisLogFactory logs;
  private final LogOutput output;
  private final @Nullable TlsContexts tls;
  private final DiskCalls.Timer calls = new DiskCalls.Timer();
  private final DiskCalls.Timer probe;
  private final FailedReads failedReads = new FailedReads();
  private int unreadableSeconds;

  WatchedProcess(
      DataFolder folder,
      TcpRpc peers,
      RatisLogFactory logs,
      LogOutput output,
      @Nullable TlsContexts tls) {
    this.folder = folder;
    this.probe = new DiskCalls.Timer(folder::isProber);
    this.peers = peers;
    this.logs = logs;
    this.output = output;
    this.tls = tls;
  }

  @Override
  public int diskStallSeconds() {
    unreadableSeconds = folder.isUnreadable() ? unreadableSeconds + 1 : 0;
    return Math.max(calls.tick(), unreadableSeconds);
  }

  @Override
  public int probeStallSeconds() {
    return Math.max(probe.tick(), unreadableSeconds);
  }

  @Override
  public long millisSinceProbe() {
    return folder.millisSinceProbe();
  }

  @Override
  public int probeSeconds() {
    return folder.probeSeconds();
  }

  @Override
  public List<String> warnings() {
    var warnings = new ArrayList<String>();
    if (output.tick() >= LOG_BLOCKED_AFTER_SECONDS) {
      warnings.add(
          "The log output of node %d is blocked. The node works on, but may drop lines of its log: check what reads its standard error."
              .formatted(peers.self()));
    }
    if (failedReads.tick() && unreadableSeconds == 0) {
      warnings.add(
          "Node %d keeps failing to read some of its files: check its log and its disk."
              .formatted(peers.self()));
    }
    if (tls != null) {
      tls.expiryWarning(peers.self(), Instant.now()).ifPresent(warnings::add);
    }
    return warnings;
  }

  @Override
  public void withdraw(Class<?> exceptRequests) {
    peers.allowOnly(exceptRequests);
  }

  @Override
  public void rejoin() {
    peers.allowAll();
  }

  @Override
  public void handOver(int group, List<Integer> successors) {
    logs.handOver(group, successors);
  }

  @Override
  public void stop(String why) {
    throw FatalExit.because(why, new IOException("the disk does not work"));
  }
}
