package io.ringstream.admin.backup;

import io.ringstream.api.Policy;
import io.ringstream.metadata.BackupRecord;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.StoredPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** What the status and the metrics say about backups. */
public record BackupHealth(ClusterMetadata metadata, long nowMillis) {
  private static final long MIN_GRACE_MILLIS = Duration.ofMinutes(30).toMillis();

  /** When the newest finished backup began, or 0. */
  public long lastGoodMillis() {
    return lastGoodMillis(_ -> true);
  }

  private long lastGoodMillis(Predicate<BackupRecord> counts) {
    return metadata.backups().inState(BackupRecord.Done.class).stream()
        .filter(counts)
        .filter(backup -> !backup.isDatedAfter(nowMillis))
        .mapToLong(BackupRecord::dateMillis)
        .max()
        .orElse(0);
  }

  /** The policies that have had no good backup for one and a half periods. */
  public List<String> overduePolicies() {
    return metadata.policies().entrySet().stream()
        .filter(named -> isOverdue(named.getKey(), named.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  public List<String> warnings() {
    var warnings = new ArrayList<String>();
    for (String policy : overduePolicies()) {
      warnings.add(
          "The policy %s has no recent backup: see \"ringstream backups\".".formatted(policy));
    }
    metadata
        .policies()
        .forEach(
            (name, stored) -> {
              if (stored.policy() instanceof Policy.Backup policy
                  && !metadata.backups().hasRoomFor(name, policy)) {
                warnings.add(
                    "The policy %s makes no backup while the list of backups is full: delete some."
                        .formatted(name));
              }
            });
    metadata.backups().all().forEach(backup -> warning(backup).ifPresent(warnings::add));
    List<BackupRecord> inherited =
        metadata.backups().inherited().stream()
            .filter(BackupRecord::isOfAPolicy)
            .filter(this::needsAnAdmin)
            .toList();
    if (!inherited.isEmpty()) {
      warnings.add(
          "No policy deletes the backups up to %s, because they were made on other data folders or addresses, or before the upgrade was finalized. If this cluster is a copy, take them off its list with \"ringstream backups delete ID --forget\". Otherwise, delete them when they are no longer needed."
              .formatted(inherited.getLast().id()));
    }
    return warnings;
  }

  /** An upgrade calls for no warning until a policy has replaced all of its earlier backups. */
  private boolean needsAnAdmin(BackupRecord inherited) {
    return namesFolders(inherited)
        || metadata.policies().entrySet().stream()
            .anyMatch(
                named ->
                    named.getValue().policy() instanceof Policy.Backup policy
                        && inherited.belongsTo(named.getKey(), policy)
                        && isReplaced(inherited, named.getKey(), policy));
  }

  /**
   * Backups from before the finalize count half, since a warning would hold up a rolling upgrade.
   */
  private boolean isReplaced(BackupRecord backup, String name, Policy.Backup policy) {
    List<BackupRecord> later =
        metadata.backups().inState(BackupRecord.Done.class).stream()
            .filter(it -> it.belongsTo(name, policy) && it.startedMillis() > backup.startedMillis())
            .toList();
    return later.stream().filter(BackupHealth::namesFolders).count() >= policy.keep()
        || later.size() >= 2 * policy.keep();
  }

  private static boolean namesFolders(BackupRecord backup) {
    return backup.state() instanceof BackupRecord.Done done && !done.dataFolders().isEmpty();
  }

  private boolean isOverdue(String name, StoredPolicy stored) {
    if (!(stored.policy() instanceof Policy.Backup policy)) {
      return false;
    }
    long lastMillis = lastGoodMillis(backup -> backup.belongsTo(name, policy));
    long periodMillis = policy.everySeconds() * 1_000;
    return nowMillis - (lastMillis == 0 ? stored.sinceMillis() : lastMillis)
        > periodMillis + Math.max(periodMillis / 2, MIN_GRACE_MILLIS);
  }

  private Optional<String> warning(BackupRecord backup) {
    String subject = "The backup " + backup.id();
    return switch (backup.state()) {
      case BackupRecord.Done _ -> Optional.empty();
      case BackupRecord.Failed it -> Optional.of(subject + " has failed. " + it.reason());
      case BackupRecord.Deleting it ->
          Optional.ofNullable(it.problem()).map(why -> subject + " is not deleted yet. " + why);
      case BackupRecord.Running it when it.problem() != null ->
          Optional.of(subject + " is held up, and purges wait for it. " + it.problem());
      case BackupRecord.Running it ->
          metadata.jobs(it.pinnedJobs(), metadata.endedJobs()).stream()
              .filter(JobRecord::awaitsPurge)
              .findFirst()
              .map(
                  cut ->
                      "The cut %s is purged once the backup %s has ended. If you need the room sooner, delete that backup."
                          .formatted(cut.spec().id(), backup.id()));
    };
  }
}
