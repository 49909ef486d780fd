# One hung folder stopped the backups to every store

**Found by:** an independent test of backups.

**How it showed:** A read in one shared folder never returned. A backup to another stayed at 0% for good, and held up a purge.

**Cause:** One thread makes the calls to all stores, and those to a folder had no time limit.

**Fix:** Each call to a folder runs on a thread of its own, and fails after two minutes, as one to a bucket does. While it hangs, further calls to that folder fail at once, except for one every ten minutes.

**Test:** `BackupStoreTest.aFolderThatHangsFailsItsCallAndGetsNoMore`.

**Cost:** A hung folder that is still in use can delay other backups by two minutes in twelve, and keeps a thread for each such call.
