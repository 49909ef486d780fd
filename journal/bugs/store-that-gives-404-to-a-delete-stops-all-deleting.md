# A store that gives 404 to a delete stopped all deleting

**Found by:** an independent test of backups.

**How it showed:** After a running backup was cancelled, it and every backup that was deleted later stayed `deleting`.

**Cause:** A sweep deletes a manifest that may never have been written, and the reply `NoSuchKey` counted as a permanent failure.

**Fix:** That reply counts as a deletion.

**Test:** `S3StoreTest.deletingGoesOnAfterAKeyThatTheServerDoesNotFind`.

**Cost:** None.
