# A backup that was deleted while its folder was unmounted stayed in the store

**Found by:** an independent test of backups.

**How it showed:** The backup left the list, and all its files were there once the mount was back.

**Cause:** An empty mount point looked like a store that was swept already.

**Fix:** Deleting leaves the cluster's folder of settings, so that folder identifies the store. Every sweep demands it before and after it deletes, and so does a backup to a store that has listed backups.

**Test:** `ShardUploadTest.anEmptyMountPointIsNotTakenForASweptStore`.

**Cost:** After emptying or replacing a store's folder, an operator must delete its listed backups with `--forget`.
