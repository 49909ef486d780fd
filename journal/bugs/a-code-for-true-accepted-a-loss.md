# A code that was given for `trust-disk = true` accepted a loss too

**Found by:** an earlier independent check. It was a known issue.

**How it showed:** The code from a refusal for `true` also started the node with `despite-loss`.

**Cause:** The code did not depend on the value.

**Fix:** Each value now has its own code.

**What stays:** a snapshot of the volume, taken between the refusal and the start, has the code for an hour. A node that is started on it has the same folder, settings and clock as one whose operator waited that long, so its files cannot tell them apart.
A node that kept running until the code was written could hold the code in memory. That changes the operator's steps, and was not built.

**Test:** `TrustedDiskTest.aCodeThatWasGivenForTrueAcceptsNoLoss`.
