package io.ringstream.admin.restore;

import io.ringstream.admin.backup.SettingsBackup;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.format.ManifestFile;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One backup in a store. */
public record StoredBackupReader(BackupRepository store, BackupManifest manifest) {
  /**
   * The backup with that id, or else the newest. Which cluster's is meant is never guessed, and an
   * older backup never stands in for one that cannot be read.
   *
   * @param all oldest first
   * @param id may begin with the id of a cluster and a slash
   */
  public static BackupManifest choose(List<ManifestFile> all, @Nullable String id) {
    var newestByCluster = new TreeMap<String, BackupManifest>();
    List<ManifestFile> unreadable = all.stream().filter(file -> file.content() == null).toList();
    all.stream()
        .flatMap(file -> Stream.ofNullable(file.content()))
        .filter(backup -> id == null || id.equals(backup.id()) || id.equals(wholeId(backup)))
        .forEach(backup -> newestByCluster.put(backup.cluster(), backup));
    if (newestByCluster.isEmpty() && !unreadable.isEmpty()) {
      throw new Refusal(
          Code.CONFLICT,
          "That store has no such backup that can be read. " + unreadable.getLast().problem());
    } else if (newestByCluster.isEmpty()) {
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
    BackupManifest chosen = newestByCluster.firstEntry().getValue();
    for (ManifestFile other : unreadable) {
      boolean mayBeMeant =
          other.cluster().equals(chosen.cluster())
              ? id == null && other.startedMillis() > chosen.startedMillis()
              : !wholeId(chosen).equals(id);
      if (mayBeMeant) {
        throw new Refusal(
            Code.CONFLICT,
            "%s That may be the backup that you mean. To take the one of %s instead, add --backup %s."
                .formatted(
                    other.problem(),
                    Instant.ofEpochMilli(chosen.startedMillis()),
                    wholeId(chosen)));
      }
    }
    return chosen;
  }

  public SettingsBackup settings() {
    List<String> parts = store.settings(manifest).parts();
    return new SettingsBackup(parts.size(), part -> store.part(parts.get(part)));
  }

  private static String wholeId(BackupManifest backup) {
    return backup.cluster() + "/" + backup.id();
  }
}
