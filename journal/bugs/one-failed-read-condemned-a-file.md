# One failed read condemned a file of alerts or of producers

**Found by:** an independent test of storage, on real processes. The same mistake in the files of producers was found by reading.

**How it showed:** After reads had failed for a moment on every node, old alerts got 503 until a restart. A file of producers was marked in the same way, and deleted if the read failed as its replica opened. That could be the last copy.

**Cause:** After a failed read, a node only ever asked the others for the file.

**Fix:** It keeps the file, and reads it again: one of alerts every 10 s, and one of producers every 20 s. A file that can be read whole counts again. More frequent tries at a real bad sector would make the node withdraw.

**Test:** `AlertBlockFilesTest` and `ProducerMaintenanceTest.aFileThatCanBeReadAgainCountsAgain`.
