package io.ringstream.backup.format;

import io.ringstream.platform.codec.StoredFormat;
import java.util.List;

/**
 * The root of a finished backup. It is written last and deleted first.
 *
 * @param cluster the id of the cluster that wrote it
 * @param startedMillis no two backups of a cluster share it, so it also names their files
 * @param settings the key of its {@link BackupSettings}
 */
@StoredFormat
public record BackupManifest(
    String cluster,
    String id,
    long startedMillis,
    long watermark,
    String settings,
    List<Shard> shards) {

  /**
   * One shard's part.
   *
   * @param index the key of its {@link PageIndex}
   * @param bytes of all the files that it needs
   * @param uploadedBytes of those that no earlier backup had written
   * @param droppedLinks how many links its pages still hold that cuts have dropped
   */
  public record Shard(
      String index, long links, long bytes, long uploadedBytes, long droppedLinks) {}

  public long links() {
    return shards.stream().mapToLong(Shard::links).sum();
  }
}
