# A backup by the command of 0.1 had no holds and no watches

**Found by:** an independent test of the operator's tools.

**How it showed:** The nodes were upgraded and the backup's host was not. Both commands reported success, and a cut after the restore deleted held links.

**Cause:** The steps of a backup had no version, and the old command ignores fields that it does not know.

**Fix:** The command names its format in a header. A cluster with holds or watches refuses a backup without it,
if the request comes from Java's HTTP client. `restore` says when a backup is by the old command.

**Test:** `BackupIT.costlyMutesAndAHoldThatNoLongerCompilesDoNotSpoilARestore`.

**Cost:** The command of 0.2.0 cannot be told from that of 0.1, so it is refused too.

**Superseded** in 0.3 by [the one-time migration](../migration.md), which says what holds now.
