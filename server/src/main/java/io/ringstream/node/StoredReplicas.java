package io.ringstream.node;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ReplicaRoom;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.disk.CorruptFileException;
import java.io.UncheckedIOException;

/** Says, before a node's JVM starts, for how many shard replicas it needs buffers. */
public final class StoredReplicas {
  private StoredReplicas() {}

  /** That is the limit, unless a release without one has given the node more. */
  public static int mostToOpen(NodeConfig config) {
    String[] folders = config.data().toFile().list((_, name) -> name.startsWith("shard-"));
    if (folders == null || folders.length <= ReplicaRoom.MAX_PER_NODE) {
      return ReplicaRoom.MAX_PER_NODE;
    }
    try {
      // The node may have died before it had made a folder for each.
      ClusterMetadata metadata = MetadataCache.read(config.data().resolve("plan"));
      return (int) Math.max(folders.length, new ReplicaRoom(metadata).held(config.id()));
    } catch (CorruptFileException | UncheckedIOException _) {
      return folders.length;
    }
  }
}
