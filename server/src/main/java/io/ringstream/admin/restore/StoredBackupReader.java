package io.ringstream.admin.restore;

import io.ringstream.admin.backup.SettingsBackup;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.format.ManifestFile;
import io.ringstream.backup.format.Revocations;
import io.ringstream.backup.store.BackupStoreException;
import io.ringstream.platform.disk.NewerFormatException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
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
   * @param id may begin with the id of a cluster and a slash, after which its start may stand for
   *     it
   */
  public static BackupManifest choose(List<ManifestFile> all, @Nullable String id) {
    var newestByCluster = new TreeMap<String, BackupManifest>();
    List<ManifestFile> unreadable = all.stream().filter(file -> file.content() == null).toList();
    List<BackupManifest> matching =
        all.stream()
            .flatMap(file -> Stream.ofNullable(file.content()))
            .filter(it -> id == null || List.of(it.id(), wholeId(it), exactId(it)).contains(id))
            .toList();
    matching.forEach(backup -> newestByCluster.put(backup.cluster(), backup));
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
    requireOneHistory(all, chosen, matching);
    requireNoUnreadableRival(chosen, unreadable, id);
    return chosen;
  }

  private static void requireOneHistory(
      List<ManifestFile> all, BackupManifest chosen, List<BackupManifest> matching) {
    ManifestFile file =
        all.stream().filter(it -> chosen.equals(it.content())).findFirst().orElseThrow();
    List<BackupManifest> strangers = matching.stream().filter(file::isUnawareOf).toList();
    if (!strangers.isEmpty()) {
      throw new Refusal(
          Code.CONFLICT,
          "The cluster that wrote the newest backup did not list an earlier one, so one of them may be from a copy of the cluster. Name one with --backup: %s, or %s."
              .formatted(describe(chosen), describe(strangers.getLast())));
    }
  }

  private static String describe(BackupManifest backup) {
    return "%s of %s with %d links"
        .formatted(exactId(backup), Instant.ofEpochMilli(backup.startedMillis()), backup.links());
  }

  private static void requireNoUnreadableRival(
      BackupManifest chosen, List<ManifestFile> unreadable, @Nullable String id) {
    for (ManifestFile other : unreadable) {
      boolean mayBeMeant =
          other.cluster().equals(chosen.cluster())
              ? id == null && other.startedMillis() > chosen.startedMillis()
              : !wholeId(chosen).equals(id) && !exactId(chosen).equals(id);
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
  }

  public SettingsBackup settings() {
    List<String> parts = store.settings(manifest).parts();
    return new SettingsBackup(parts.size(), part -> store.part(parts.get(part)));
  }

  /**
   * What has been revoked since. Version 0.3.0 wrote no revocations, but its later backups lack
   * those tokens. Empty if the revocations cannot be read.
   */
  Optional<Revocations> revocations(List<Token> tokens) {
    List<Token> later =
        store.manifestsOf(manifest.cluster()).reversed().stream()
            .filter(file -> !tokens.isEmpty() && file.startedMillis() > manifest.startedMillis())
            .flatMap(file -> Stream.ofNullable(file.content()))
            .flatMap(backup -> new StoredBackupReader(store, backup).tokensIfSound().stream())
            .findFirst()
            .orElse(tokens);
    List<String> gone =
        tokens.stream()
            .flatMap(
                token ->
                    Stream.concat(
                        Stream.of(token.sha256()), Stream.ofNullable(token.previousSha256())))
            .filter(secret -> later.stream().noneMatch(token -> token.accepts(secret)))
            .toList();
    return store
        .revocationsWithOthers(manifest.cluster())
        .map(written -> written.and(new Revocations(gone, List.of())));
  }

  private Optional<List<Token>> tokensIfSound() {
    try {
      return Optional.of(settings().head().tokens());
    } catch (BackupStoreException failure) {
      if (!failure.isPermanent()) {
        throw failure;
      }
      return Optional.empty();
    } catch (NewerFormatException _) {
      return Optional.empty();
    }
  }

  /** The policies of a cluster and its copy can give two backups the same id. */
  private static String exactId(BackupManifest backup) {
    return backup.cluster() + "/" + backup.startedMillis();
  }

  private static String wholeId(BackupManifest backup) {
    return backup.cluster() + "/" + backup.id();
  }
}
