package io.ringstream.admin.backup.write;

import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.store.BackupStoreException;
import io.ringstream.metadata.BackupCatalog;
import io.ringstream.metadata.BackupRecord;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Deletes backups from one store: first their manifests, and then the files of this cluster that no
 * manifest needs. It must be planned from a catalog in which no backup runs. A later backup then
 * shares only files that it keeps, so it is safe however late it ends.
 */
final class StoreSweep {
  private final BackupContext context;
  private final Set<Long> doomed = new HashSet<>();
  private final ShardTasks shards;

  StoreSweep(BackupContext context, BackupCatalog catalog, String to, int shardCount) {
    this.context = context;
    catalog.inState(BackupRecord.Deleting.class).stream()
        .filter(backup -> backup.to().equals(to))
        .forEach(backup -> doomed.add(backup.startedMillis()));
    try (BackupRepository files = context.open(to)) {
      this.shards =
          new ShardTasks(context, begin(files, context.cluster(), catalog, to, shardCount));
    }
  }

  /** Deletes the manifests and the settings, and returns what is left to do for each shard. */
  static List<ShardTask.SweepShard> begin(
      BackupRepository files, String cluster, BackupCatalog catalog, String to, int shardCount) {
    // A listing may be out of date, and the catalog lacks forgotten backups. So both count.
    var kept = new LinkedHashSet<BackupManifest>();
    for (BackupRecord backup : catalog.all()) {
      String key = BackupRepository.manifestKey(cluster, backup.startedMillis());
      if (backup.to().equals(to) && backup.state() instanceof BackupRecord.Done) {
        kept.add(manifestOf(backup, key, files));
      } else if (backup.to().equals(to) && backup.state() instanceof BackupRecord.Deleting) {
        files.store().delete(List.of(key));
      }
    }
    kept.addAll(files.manifestsOf(cluster));

    var needed = new HashSet<String>();
    for (BackupManifest manifest : kept) {
      needed.add(manifest.settings());
      needed.addAll(files.settings(manifest).parts());
    }
    long through = catalog.lastStartedMillis();
    String folder = BackupRepository.settingsFolder(cluster);
    files.store().delete(ShardSweep.garbage(files.store(), folder, through, needed));
    return IntStream.range(0, shardCount)
        .mapToObj(
            shard -> new ShardTask.SweepShard(to, cluster, shard, through, indexes(kept, shard)))
        .toList();
  }

  /** Returns whether it has ended. */
  boolean step(BackupCatalog catalog) {
    shards.poll();
    if (shards.areDone()) {
      catalog.all().stream()
          .filter(backup -> doomed.contains(backup.startedMillis()))
          .forEach(backup -> context.advance(backup, null));
    }
    return shards.areDone();
  }

  private static BackupManifest manifestOf(
      BackupRecord backup, String key, BackupRepository files) {
    return files
        .readIfSound(key, BackupManifest.class)
        .orElseThrow(
            () ->
                BackupStoreException.permanent(
                    "The manifest of the backup %s cannot be read, so it is unknown which files that needs. If it is lost, delete that backup too."
                        .formatted(backup.id())));
  }

  private static List<String> indexes(Set<BackupManifest> manifests, int shard) {
    return manifests.stream()
        .filter(manifest -> shard < manifest.shards().size())
        .map(manifest -> manifest.shards().get(shard).index())
        .toList();
  }
}
