# A loss and a restart stop a cluster of three or four nodes (open)

**Found by** the project's own fault tests.

**How it showed.** One member of the controller is gone, and another restarts before it is replaced. No leader is elected until an operator sets `trust-disk`.

**Cause.** A member that has restarted may have an older copy of its disk, so its vote counts only in a quorum with one vote to spare.

**Fix.** None is safe. Take members A, B and C. In one history, A and B commit an entry that C lacks, A is lost, and B restarts from a snapshot of its volume from before that entry.
In another, the entry was never written, A is lost, and B just restarts. B and C have the same bytes in both, and hear the same. If they go on in the second, they lose acknowledged links in the first.
Telling the two apart takes a witness outside the three, which is what five nodes are.

**Test.** `TwoFaultsTest.theControllerGoesOnAfterALossAndARestart` is expected to fail.
