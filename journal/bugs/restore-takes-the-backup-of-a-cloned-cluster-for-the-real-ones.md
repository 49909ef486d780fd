# A restore took the backup of a copied cluster for the real one's

**Found by:** an independent test of the operator's tools.

**How it showed:** A test cluster was started from copies of all folders, and went on with the backup policy. A restore took its backup as the newest, and exited with 0 with 1 of 1,001 links.

**Cause:** A copy has the cluster's id, and nothing else told two histories apart.

**Fix:** Each backup names the backups that its cluster listed. If the store has an earlier one that the chosen one does not name, the restore shows both and asks. Pausing the policies at a start from copies would also keep a copy from deleting the backups from before it, but would stop the backups of every cluster that has only moved. That was not tried, and this part is open.

**Test:** `StoredBackupReaderTest.theBackupOfACopiedClusterIsNotTakenForTheRealOnes`.

**Cost:** A restore also asks while a forgotten backup is in the store.
