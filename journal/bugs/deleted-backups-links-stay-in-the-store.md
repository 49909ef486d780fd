# A deleted backup's links stayed in the store

**Found by:** an independent test of the fixes to backups and sign-on.

**How it showed:** The settings file of the second of two backups was damaged. Both were deleted, and the pages of the first stayed.

**Cause:** A damaged root spares all older files, among them the deleted backup's own root. The next sweep took that root for a backup that a copy of the cluster was writing. This came with [that protection](copy-of-a-cluster-deletes-the-originals-backups.md), and was in no release.

**Fix:** A sweep always deletes the `.settings` files of the backups that it deletes. No other backup shares them.

**Test:** `ShardUploadTest.aBackupThatWasDeletedBesideADamagedOneLeavesNoFileInTheEnd`.

**Cost:** One more listing in each sweep.
