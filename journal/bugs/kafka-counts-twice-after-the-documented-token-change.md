# `kafka` counted messages twice after its token was changed in the documented way

**Found by:** an independent test of the senders.

**How it showed:** Members that were stopped one after another left saved batches open, and the member with the new
token saved them again.

**Cause:** A rebalance abandoned the batches under way, and a member that was stopping did not send those that it
inherited.

**Fix:** A member finishes its batches before it gives partitions up, and when it stops it finishes inherited ones
too. It names any that stay open. An open batch records a fingerprint of its secret, and a member with another
refuses it unless `--resend-open-batches` is given.

**Test:** `GroupMemberTest.aRebalanceLeavesNoBatchOpenThatTheClusterAcknowledges`,
`aMemberThatStopsFinishesTheBatchThatItInherited` and `anOpenBatchIsNotSentWithAnotherSecret`.

**Cost:** While the cluster is down, a rebalance takes up to 5 s longer. A kill during the rotation of a secret
needs that option once.
