package io.ringstream.cli.admin;

import io.ringstream.admin.restore.RestoreHistory;
import io.ringstream.admin.restore.RestoreTarget;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.api.Restore.Step;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.client.Ringstream;
import io.ringstream.metadata.StoredRestore;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells the cluster how far a {@link FolderRestore} is, so that it never answers from a part. */
record FolderRestoreSteps(
    Ringstream cluster,
    String backup,
    long links,
    boolean withoutWebhooks,
    Backup.@Nullable Safeguards safeguards) {
  /** Returns whether an earlier try has stopped at a differing hold, or has got past the holds. */
  boolean begin(boolean resume) {
    Optional<Restore> earlier =
        RestoreTarget.ifFound(cluster.restores()::find).filter(it -> it.backup().equals(backup));
    boolean hasStopped =
        earlier.filter(it -> it.notes().contains(Restore.STOPPED_AT_HOLD)).isPresent();
    try {
      reportPreparing(hasStopped);
      return hasStopped || earlier.filter(it -> it.step() != Step.PREPARING).isPresent();
    } catch (Refusal refusal) {
      if (refusal.code() == Code.NOT_FOUND) {
        throw new Failure(
            "This cluster runs an earlier version: restore into a new one of this version.");
      } else if (refusal.code() != Code.CONFLICT) {
        throw refusal;
      }
      requireResumable(resume);
      return true;
    }
  }

  void reportPreparing(boolean stoppedAtHold) {
    cluster
        .restores()
        .report(
            new Restore.Report(
                backup, links, Step.PREPARING, false, withoutWebhooks, safeguards, stoppedAtHold));
  }

  /** Returns whether the pages have to be sent. */
  boolean beginLinks() {
    return lacksPages(report(Step.LINKS, false));
  }

  void awaitForest() {
    if (report(Step.FOREST, false).isPresent()) {
      Restore built = cluster.restores().awaitForest();
      if (built.state() == Restore.State.FAILED) {
        throw new Failure("The restore has failed. " + built.reason());
      }
    }
  }

  void finish(boolean complete) {
    var _ = report(Step.FINISHED, complete);
  }

  /** Pages count once only under their own backup's id, and only while producers are remembered. */
  private void requireResumable(boolean resume) {
    AuditEntry begun = RestoreHistory.lastBeginning(new HttpTarget(cluster)).orElse(null);
    if (begun == null || !begun.subject().equals(backup)) {
      throw new Failure(
          "This cluster has links that are not from this backup: use a new one. If it has only the links of a test, lift its holds and mutes, and drop them with \"ringstream cut --where true\".");
    } else if (begun.at().plus(StoredRestore.RESUMABLE_FOR).isBefore(Instant.now())
        && lacksPages(RestoreTarget.ifFound(cluster.restores()::find))) {
      throw new Failure("The restore of this backup began over a week ago: use a new cluster.");
    } else if (!resume) {
      throw new Failure("This cluster has links of this backup already: add --resume to go on.");
    }
  }

  /** Empty if an earlier version began this restore, which left only an entry in the audit log. */
  private Optional<Restore> report(Step step, boolean complete) {
    return RestoreTarget.ifFound(
        () ->
            cluster
                .restores()
                .report(
                    new Restore.Report(
                        backup, links, step, complete, withoutWebhooks, safeguards, false)));
  }

  private static boolean lacksPages(Optional<Restore> restore) {
    return restore
        .map(it -> it.step().compareTo(Step.LINKS) <= 0 || it.state() == Restore.State.FAILED)
        .orElse(true);
  }
}
