# One damaged manifest stopped the restore of every backup in its store

**Found by:** an independent test of backups.

**How it showed:** After a bit had flipped in Monday's manifest, Tuesday's full backup could not be restored. A damaged manifest, index or file of settings also stopped all deleting.

**Cause:** The listing of manifests threw at the first one that it could not read.

**Fix:** The listing reports such a manifest, with the cluster and start that its key gives. A restore goes on unless that may be the backup that is meant, and then says how to name the other. A sweep finds that backup's indexes by their names. If an index cannot be read, it spares every file that is old enough to be in it.

A later independent test found that SeaweedFS breaks off its reply for a damaged file, which looked like an outage. So a file now counts as unreadable if it fails twice while the store answers about another key.

**Test:** `StoredBackupReaderTest`, `S3StoreTest.aManifestOnWhichTheServerFailsIsNoOutage`, and `ShardUploadTest.aDamagedBackupStopsNoDeletingAndCanStillBeRepaired`.

**Cost:** Files of deleted backups can stay until a later, damaged one is deleted too.
