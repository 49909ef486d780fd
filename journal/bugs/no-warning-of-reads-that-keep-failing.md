# No warning named a node that could not read some of its files

**Found by:** an independent test of the fixes for sick machines.

**How it showed:** Reads failed on one node, but only for its forest's files. The status had no warning.

**Cause:** Such a failure passes for damage, and the file is copied again. The probe's own file could be read, so the disk seemed well.

**Fix:** `platform.disk.FailedReads` counts these failures. If there were some in three of the last fifteen seconds, the status names the node.

**Test:** `FailedReadsTest`.
