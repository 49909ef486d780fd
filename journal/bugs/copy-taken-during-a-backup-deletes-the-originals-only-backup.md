# A copy that was taken during a backup deleted the original's only backup

**Found by:** an independent test of the fixes to backups and sign-on.

**How it showed:** A node's folder was copied while its policy's backup ran. The copy finished that backup too, and its policy later deleted it.

**Cause:** A backup recorded its data folders only at its end, so each cluster took it for its own.

**Fix:** A backup also records them with its settings. A cluster that has none of them marks it as failed, without files. Finishing it under the original's folders would have let the copy prune the original's earlier backups. A copy from before the settings were committed records nothing, and is noticed only if the store has the manifest when it starts.

**Test:** `BackupRunTest.aCopyOfTheClusterLeavesARunningBackupToTheOriginal`.

**Cost:** A cluster that moves all its folders or addresses loses the backup that was running.
