# A manifest that landed after its backup was deleted stopped all deleting

**Found by:** an independent test of backups.

**How it showed:** The store completed an upload that it had answered with 504. That manifest then counted as the newest backup, and every sweep failed on its missing settings.

**Cause:** Any manifest that the catalog lacked was taken for a forgotten backup.

**Fix:** A manifest of which neither the settings nor any index is there is no backup. A restore passes over it, and a sweep deletes it unless the catalog lists it as done.

**Test:** `ShardUploadTest.aManifestThatLandsAfterItsBackupWasDeletedIsNoBackup`.

**Cost:** Listing the backups of a store takes one more read for each.
