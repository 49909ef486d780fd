# Two uploads that were damaged on the way failed a backup

**Found by:** an independent test of backups.

**How it showed:** The store replied `IncompleteBody` and then `BadDigest`, and the backup failed at once with the advice to check its settings.

**Cause:** Nearly every reply below 500 counted as permanent, and such failures added up over the whole backup.

**Fix:** Replies that tell of damage on the way are tried again, and progress resets the count.

**Test:** `S3StoreTest.anUploadThatWentWrongIsWorthAnotherTry`.

**Cost:** None.
