# Before the finalize, a copy of a cluster deleted the original's backup

**Found by:** an independent test of backups and restores.

**How it showed:** `backups delete` in a copy on which an upgrade from 0.3.1 was being tried deleted the files for both clusters.

**Cause:** A cluster has no lineage until the finalize, and only policies used its stand-in.

**Fix:** A request deletes only what began since the controller's process started, as a policy does. The original must finalize and adopt first.

**Test:** `BackupUpdaterTest.beforeTheFinalizeOnlyABackupThatThisProcessSawBeginIsDeleted`.
