package io.ringstream.admin.backup.write;

import io.ringstream.backup.format.BackupManifest;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One shard's share of writing or deleting a backup, in steps of about one file. */
interface ShardTask {
  Report step();

  /** Starts a task unless it has begun, and asks how far it has got. */
  interface Order extends RpcRequest<Report> {
    String to();
  }

  /**
   * Asks a replica to write its shard's links before the position {@code end}.
   *
   * @param settings the key of a file that the coordinator has written for this backup
   * @param baseIndex the key of the index whose pages it may share
   */
  record UploadShard(
      String to,
      String cluster,
      long startedMillis,
      String settings,
      int shard,
      long end,
      long watermark,
      long metadataVersion,
      @Nullable String baseIndex,
      long baseWatermark)
      implements Order, RpcRequest<Report> {}

  /**
   * Asks any node to delete those files of a shard that none of the {@code indexes} needs. The
   * files of backups that started after {@code throughMillis}, or at one of the {@code
   * sparedStarts}, stay.
   */
  record SweepShard(
      String to,
      String cluster,
      int shard,
      long throughMillis,
      List<String> indexes,
      @Since(FeatureLevels.SECOND) List<Long> sparedStarts)
      implements Order, RpcRequest<Report> {}

  /** {@code work} grows as the task advances. A finished upload has {@code written}. */
  record Report(long work, boolean done, BackupManifest.@Nullable Shard written) {
    static Report at(long work) {
      return new Report(work, false, null);
    }
  }
}
