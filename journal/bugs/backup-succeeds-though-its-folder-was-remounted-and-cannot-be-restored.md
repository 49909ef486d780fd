# A backup succeeded though a page had landed under its mount, and its policy deleted the sound one

**Found by:** an independent test of backups.

**How it showed:** The shared folder was unmounted for a moment. The backup was `done` without one page, and `--keep 1` then deleted the only backup that could be restored.

**Cause:** A node checked only at the start of its task that it saw the store, and the manifest was written unchecked. A sweep also deleted the old manifests before it looked at those that were to stay.

**Fix:** Nodes write no page into a folder without a trace of the cluster. Before the manifest, the coordinator checks that all files are there with their sizes, and has the lost ones uploaded again, up to three times. A sweep repeats that check before it deletes a policy's older backups.

**Test:** `ShardUploadTest.aPageThatIsLostOrCutShortAfterItsUploadIsNoticed` and `aPolicysLastSoundBackupStays`.

**Cost:** One listing and one index for each shard, in each backup and each sweep.
