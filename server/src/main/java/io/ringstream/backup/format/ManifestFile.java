package io.ringstream.backup.format;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A manifest's file. Its key tells whose backup it is and when that began, even if it is damaged.
 *
 * @param content null if it cannot be read
 * @param problem a sentence that says why, or else empty
 * @param listedStarts those of the backups that its cluster listed, itself among them. Empty if
 *     unknown.
 */
public record ManifestFile(
    String cluster,
    long startedMillis,
    @Nullable BackupManifest content,
    String problem,
    List<Long> listedStarts) {
  public ManifestFile(
      String cluster, long startedMillis, @Nullable BackupManifest content, String problem) {
    this(cluster, startedMillis, content, problem, List.of());
  }

  /**
   * Whether its cluster did not list that earlier backup. A copy of the cluster, which has the same
   * id, may then have written one of the two.
   */
  public boolean isUnawareOf(BackupManifest other) {
    return !listedStarts.isEmpty()
        && cluster.equals(other.cluster())
        && !listedStarts.contains(other.startedMillis());
  }
}
