package io.ringstream.admin.restore;

import io.ringstream.admin.backup.SettingsBackup;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.BackupRepository;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One backup in a store. */
public record StoredBackupReader(BackupRepository store, BackupManifest manifest) {
  /**
   * The backup with that id, or else the newest. Which cluster's is meant is never guessed.
   *
   * @param all oldest first
   * @param id may begin with the id of a cluster and a slash
   */
  public static BackupManifest choose(List<BackupManifest> all, @Nullable String id) {
    var newestByCluster = new TreeMap<String, BackupManifest>();
    all.stream()
        .filter(backup -> id == null || id.equals(backup.id()) || id.equals(wholeId(backup)))
        .forEach(backup -> newestByCluster.put(backup.cluster(), backup));
    if (newestByCluster.isEmpty()) {
      throw Refusal.notFound("finished backup " + (id == null ? "" : id + " ") + "in that store");
    }
    if (newestByCluster.size() > 1) {
      List<String> choices =
          newestByCluster.values().stream()
              .map(it -> wholeId(it) + " of " + Instant.ofEpochMilli(it.startedMillis()))
              .toList();
      throw new Refusal(
          Code.CONFLICT,
          "Several clusters have backups in that store. Name one with --backup: "
              + String.join(", ", choices)
              + ".");
    }
    return newestByCluster.firstEntry().getValue();
  }

  public SettingsBackup settings() {
    List<String> parts = store.settings(manifest).parts();
    return new SettingsBackup(parts.size(), part -> store.part(parts.get(part)));
  }

  private static String wholeId(BackupManifest backup) {
    return backup.cluster() + "/" + backup.id();
  }
}
