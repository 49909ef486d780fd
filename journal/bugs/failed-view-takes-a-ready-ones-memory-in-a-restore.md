# A failed view took a ready one's memory in a restore

**Found by:** an independent test of backups.

**How it showed:** With 32 ready views and one that had failed, the restore failed one of the ready ones.

**Cause:** Views were created in the order of their ids.

**Fix:** A backup lists its failed views last. That does not help in a backup of 0.3.0, or if a failed view grows faster than a ready one while both are built. The restore then names the view, and exits with 1.

**Test:** `SettingsRestoreTest.aViewThatHadFailedIsRestoredAfterThoseThatWereReady`.

**Still open:** `aViewThatHadFailedIsNotBuiltBesideOneThatWasReady` is expected to fail. A backup of 0.3.0 has only each view's definition, so nothing can tell which had failed.

For later backups one fix was tried: wait for each view's build before creating the next. That test then passed. But the watches are set after the last view is created, and cuts are accepted from the start of this step. Every watch would be missing during all those builds, and a cut could then remove a match before it alerts. That is worse than a view that the restore names, and that an admin can create again.
