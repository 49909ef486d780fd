# `restore --resume` took any backup, and counted links twice

**Found by:** an independent test of the operator's tools.

**How it showed:** A restore was resumed with the next night's backup, and the cluster had 1,600 links in place of 1,200. Resumed against the backup's own source, it brought cut links back.

**Cause:** Pages count once only under their backup's id, and nothing recorded which backup a cluster's links were from.

**Fix:** A restore begins by having the audit log record its backup's id, which only a cluster without links accepts. `--resume` demands that entry, and that it is under a week old.

**Test:** `BackupIT.aRestoreResumesOnlyTheBackupThatItBeganWith`.

**Cost:** There is a new route, `PUT /v1/restore/backup`. A restore that 0.2.0 began cannot be resumed.
