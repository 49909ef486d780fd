package io.ringstream.platform.raft;

import java.nio.file.Path;
import java.util.Map;
import org.apache.ratis.conf.RaftProperties;

/**
 * The settings of Ratis. Its defaults suit a large server with one group; these suit a small server
 * with several.
 */
final class RatisSettings {
  static final int LOG_FILE_BYTES = ReplicatedLog.MAX_ENTRY_BYTES;
  static final long MIN_ELECTION_TIMEOUT_MILLIS = 600;

  private static final Map<String, String> SERVER =
      Map.ofEntries(
          Map.entry("rpc.timeout.min", MIN_ELECTION_TIMEOUT_MILLIS + "ms"),
          Map.entry("rpc.timeout.max", "1200ms"),
          Map.entry("rpc.first-election.timeout.min", "200ms"),
          Map.entry("rpc.first-election.timeout.max", "600ms"),
          Map.entry("rpc.sleep.time", "50ms"),
          Map.entry("rpc.slowness.timeout", "3650d"),
          Map.entry("notification.no-leader.timeout", "3650d"),
          Map.entry("leaderelection.leader.step-down.wait-time", "1s"),
          // A paused node must carry on when it wakes, however long it slept.
          Map.entry("close.threshold", "3650d"),
          Map.entry("retrycache.expirytime", "1s"),
          Map.entry("storage.free-space.min", "0"),
          Map.entry("log.segment.size.max", LOG_FILE_BYTES + "B"),
          Map.entry("log.segment.cache.num.max", "1"),
          Map.entry("log.segment.cache.size.max", "4MB"),
          Map.entry("log.preallocated.size", "64KB"),
          Map.entry("log.appender.buffer.byte-limit", (ReplicatedLog.MAX_ENTRY_BYTES + 1024) + "B"),
          Map.entry("log.write.buffer.size", (ReplicatedLog.MAX_ENTRY_BYTES + 2048) + "B"),
          Map.entry("log.appender.snapshot.chunk.size.max", "1MB"),
          Map.entry("log.queue.byte-limit", "8MB"),
          Map.entry("write.byte-limit", "16MB"),
          Map.entry("log.purge.gap", "1"),
          // By default Ratis would chain each append to the last, so that one failure fails all
          // that follow.
          Map.entry("log.append-entries.compose.enabled", "false"),
          // By default Ratis would log each advance of the commit index, and so double the syncs.
          Map.entry("log.log-metadata.enabled", "false"),
          Map.entry("snapshot.trigger-when-stop.enabled", "false"),
          Map.entry("snapshot.trigger-when-remove.enabled", "false"));

  private RatisSettings() {}

  static RaftProperties forFolder(Path folder) {
    var properties = new RaftProperties();
    SERVER.forEach((key, value) -> properties.set("raft.server." + key, value));
    properties.set("raft.server.storage.dir", folder.toString());
    properties.set("raft.rpc.type", RatisTransport.Type.class.getName());
    return properties;
  }
}
