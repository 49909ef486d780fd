# A controller that had gone back wrote a finished backup again

**Found by:** a review of the lead that such a controller sweeps newer backups.

**How it showed:** Only in a unit test. The lead itself was wrong: a sweep keeps every manifest in the store, listed or not. But a disk from the first moment of a backup still has it as running, without a watermark.

**Cause:** The cluster chose a new watermark, took over the finished backup's pages as its own earlier attempt, and replaced its manifest.

**Fix:** A backup whose manifest is in the store with other settings fails, and owns no files.

**Test:** `BackupRunTest`, and `ShardUploadTest.aControllerThatHasGoneBackSweepsNoBackupThatItHasForgotten` for the lead.

**Cost:** One more read of the store for each backup.
