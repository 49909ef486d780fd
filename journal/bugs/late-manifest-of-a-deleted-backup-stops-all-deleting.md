# A manifest that landed after its backup was deleted stopped all deleting

**Found by:** an independent test of backups.

**How it showed:** The store completed an upload that it had answered with 504. That manifest then counted as the newest backup, and every sweep failed on its missing settings.

**Cause:** Any manifest that the catalog lacked was taken for a forgotten backup.

**Fix:** A sweep deletes an unlisted manifest of which neither the settings nor any index is there. It also leaves an empty tombstone for a cancelled backup whose manifest may be on its way, and a restore passes over only such a manifest. The first fix had no tombstone. An independent test then showed that a restore took an older backup in silence, if a copy of the store lacked the newest one's files.

**Test:** `ShardUploadTest.aManifestThatLandsAfterItsBackupWasDeletedIsNoBackup` and `aBackupThatHasLostAllItsFilesIsStillTheNewest`.

**Cost:** Listing the backups of a store takes one more read for each.
