# One newer backup kept 0.3.0 from restoring any in the store

**Found by:** an independent test of the upgrade. An earlier fix had caused it.

**How it showed:** After `upgrade finalize` and one more backup, 0.3.0 could not restore its own earlier backup.

**Cause:** Manifests had a new field, and 0.3.0 reads all of them before it chooses one.

**Fix:** That list is in a file of its own, where 0.3.0 does not look.

**Test:** `ShardUploadTest.whatTheClusterListedLeavesTheManifestAsVersion030ReadsIt`.

**Cost:** One more small file for each backup, which a restore reads. Version 0.3.0 needs `--backup` to take its own backup, since it cannot read the settings of a newer one.
