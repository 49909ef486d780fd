# A failed view took a ready one's memory in a restore

**Found by:** an independent test of backups.

**How it showed:** With 32 ready views and one that had failed, the restore failed one of the ready ones.

**Cause:** Views were created in the order of their ids.

**Fix:** A backup lists its failed views last. That does not help in a backup of 0.3.0, or if a failed view grows faster than a ready one while both are built. The restore then names the view, and exits with 1.

**Test:** `SettingsRestoreTest.aViewThatHadFailedIsRestoredAfterThoseThatWereReady`.
