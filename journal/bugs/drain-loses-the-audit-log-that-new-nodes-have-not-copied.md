# `drain` and `remove` lose the part of the audit log that the other nodes have not copied yet

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster with a long audit log moved to new machines as the guide says. It was healthy throughout, the old node was removed, and 1,200 of 1,500 entries were gone.

**Cause.** Old jobs and audit entries exist only in the nodes' `history` folders. Neither `whole` nor the count of what a draining node holds looked at those.

**Fix.** `controller.state.ArchiveCopies` knows how much each node has. A running node holds the archive until three of the workers, or all that run, have as much. A node is caught up, and the cluster
`whole`, only with all of it, and the status names a node whose copying stands still. A node now also stays with a peer that has the records, instead of pausing at each that has none.

**Test.** `MembershipReconcilerTest.aNodeIsNotRemovedUntilTheOthersHaveCopiedItsAuditLog`.
