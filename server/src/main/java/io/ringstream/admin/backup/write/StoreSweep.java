package io.ringstream.admin.backup.write;

import io.ringstream.backup.format.BackupRepository;
import io.ringstream.metadata.BackupCatalog;
import io.ringstream.metadata.BackupRecord;
import java.util.HashSet;
import java.util.Set;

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
          new ShardTasks(
              context,
              new SweepPlan(
                      files,
                      context.cluster(),
                      catalog,
                      to,
                      context.metadataCache().metadata().featureLevel())
                  .begin(shardCount));
    }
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
}
