# Resuming a restore from a folder left out a backup's hold

**Found by:** an independent test of the fixes to backups and sign-on.

**How it showed:** A restore failed on a missing file. With `--resume` it then kept the cluster's differing hold and exited with 0, and a cut dropped the held links.

**Cause:** [The earlier fix](resume-after-another-failure-drops-the-backups-hold.md) covered only stores.

**Fix:** `--resume` keeps the cluster's holds only if an earlier try of that backup has begun in the cluster. Holds are the first thing that a try compares. Still open: a try that is killed or cut off between its beginning and that comparison counts as having asked.

**Test:** `BackupIT.aRestoreReplacesNoHoldOrWatchAndBringsNoWithdrawnPrefixBack`.

**Cost:** A first run with `--resume` stops at a differing hold.
