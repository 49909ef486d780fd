# One kill during a log write, and a cluster of one never started again

**Found by** an independent test of storage.

**How it showed.** Linux ends a killed process's write at a page's end. The node then exited at every start with "the log cannot be read", and `check` advised a restore.

**Cause.** The torn entry counted as damage, and a group of one has no copy to fetch.

**Fix.** The entry is cut off, as [after a power cut](power-cut-torn-log-loses-acknowledged-links.md). A folder that 0.2.0 refuses for this reason now opens.
A sole member syncs its mark before each acknowledgement, so damage to an acknowledged entry still stops the node and changes nothing.

**Test.** `LogRecoveryTest`: `anEntryWhoseWriteWasInterruptedIsCutOff`, `soItIsInAFolderOfAnEarlierRelease` and `theSameBytesAreDamageIfTheEntryWasSynced`.
