# A restore missed revocations that the store had known

**Found by:** an independent test of backups, and a review.

**How it showed:** In unit tests. A restored cluster revoked a token and later deleted its last backup, and a restore of the first cluster's backup brought the token back. An older backup of 0.3.0 brought back a token that the newer ones lacked.

**Cause:** A cluster's revocations were found through its manifests, and deleted with the last one. Version 0.3.0 wrote none.

**Fix:** They are in a folder of their own, and a cluster deletes its file only if the store has no backup at all. A restore also leaves out every secret that the cluster's newest readable backup lacks.

**Test:** `ShardUploadTest.aRevocationStaysWhileTheStoreHasAnotherClustersBackup` and `AccessRestoreTest.aSecretThatALaterBackupLacksDoesNotComeBack`.

**Cost:** A cluster may leave one small file in a shared store.
