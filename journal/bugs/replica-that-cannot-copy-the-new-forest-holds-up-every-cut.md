# One replica that could not copy the new forest held up every cut

**Found by:** an independent test of sick machines.

**How it showed:** With reads hanging on one node, a cut was still at the step `copying` after 90 s, with no warning.

**Cause:** A base waited for every replica that was neither down nor marked slow, though two copies would do.

**Fix:** A node whose reads hang [withdraws from the cluster](../sick-nodes.md). And whatever the cause, a base that has two copies waits only 30 s for a third that makes no progress (`BaseCopyWaits`).

**Test:** `DirectoryReconcilerTest.aBaseWithTwoCopiesDoesNotWaitForEverForAThird`, and `SickNodeIT`.

**Cost:** The new forest may begin to serve with two copies of some partitions, as it does beside a slow node. The status then names the node that does not catch up.
