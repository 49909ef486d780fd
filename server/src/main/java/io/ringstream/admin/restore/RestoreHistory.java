package io.ringstream.admin.restore;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Restore;
import io.ringstream.api.Watch;
import io.ringstream.controller.state.AuditEntryBuilder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the audit log shows of a restore's earlier tries, and of the changes made since. It keeps a
 * restore from undoing those.
 *
 * @param since the number of the entry with which the restore began
 */
public record RestoreHistory(List<AuditEntry> log, long since) {
  private static final String PREFIXES_SET = "webhook-prefixes.set";

  /**
   * Each try begins anew while the cluster has no links, but a resumed one counts from the first.
   */
  static RestoreHistory read(RestoreTarget cluster, String backup, boolean resumes) {
    List<AuditEntry> log =
        auditOf(cluster)
            .filter(entry -> !entry.action().startsWith(AuditEntryBuilder.RESTORED))
            .toList();
    return new RestoreHistory(
        log,
        log.stream()
            .filter(entry -> is(entry, Restore.AUDIT_ACTION, backup))
            .mapToLong(AuditEntry::number)
            .reduce((earlier, later) -> resumes ? earlier : later)
            .orElse(0));
  }

  public static Optional<AuditEntry> lastBeginning(RestoreTarget cluster) {
    return auditOf(cluster)
        .filter(entry -> entry.action().equals(Restore.AUDIT_ACTION))
        .reduce((_, later) -> later);
  }

  boolean hasSetWatch(String id) {
    return recent().anyMatch(entry -> is(entry, "watch.set", id));
  }

  boolean hasSetWebhook(String watch) {
    return recent()
        .filter(entry -> is(entry, "watch.set", watch))
        .anyMatch(entry -> entry.detail().contains(Watch.AUDIT_WEBHOOK));
  }

  boolean hasDeletedView(String id) {
    return recent()
        .dropWhile(entry -> !is(entry, "view.created", id))
        .anyMatch(entry -> is(entry, "view.deleted", id));
  }

  boolean hasLetIn(String name) {
    return recent().anyMatch(entry -> is(entry, "person.let-in", name));
  }

  boolean hasSetHold(String id) {
    return recent().anyMatch(entry -> is(entry, "hold.set", id));
  }

  boolean hasLiftedHold(String id) {
    return recent().anyMatch(entry -> is(entry, "hold.lifted", id));
  }

  /** A mute of the cluster's own may have been lifted to make way for the backup's. */
  boolean hasRestoredAndLifted(Backup.Mute mute) {
    return recent()
        .dropWhile(
            entry -> !is(entry, "mute.ordered", mute.id()) || !entry.detail().equals(mute.where()))
        .anyMatch(entry -> is(entry, "unmute.ordered", mute.id()));
  }

  /**
   * Whether a prefix that the cluster lacks may have been in a list that was replaced since the
   * restore began. The log has only the origins of each list, because a path may be a secret.
   */
  boolean mayHaveWithdrawn(String prefix) {
    List<AuditEntry> lists = log.stream().filter(entry -> is(entry, PREFIXES_SET, "")).toList();
    for (int next = 1; next < lists.size(); next++) {
      if (lists.get(next).number() > since
          && Stream.of(lists.get(next - 1).detail().split(" "))
              .anyMatch(origin -> prefix.startsWith(origin + "/"))) {
        return true;
      }
    }
    return false;
  }

  private Stream<AuditEntry> recent() {
    return log.stream().filter(entry -> entry.number() > since);
  }

  private static boolean is(AuditEntry entry, String action, String subject) {
    return entry.action().equals(action) && entry.subject().equals(subject);
  }

  private static Stream<AuditEntry> auditOf(RestoreTarget cluster) {
    return Stream.iterate(
            cluster.audit(0),
            page -> !page.isEmpty(),
            page -> cluster.audit(page.getLast().number()))
        .flatMap(List::stream);
  }
}
