# A store that never answered a deletion held up the others

**Found by:** an independent test of backups, from the code.

**How it showed:** With a real S3 server behind a proxy that held back a deletion, a backup to a folder did not end for two minutes.

**Cause:** The plan of a sweep ran on the coordinator's one loop, and each shard's sweep on the loop of the uploads.

**Fix:** Each step of a sweep has its own thread. A sweep was already safe however late it ends.

**Test:** `StoreBackupIT.aStoreThatNeverAnswersADeletionHoldsUpNoOther`.
