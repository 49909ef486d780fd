# A lost member cannot be removed while a disk is full

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** `drain` is refused if any other disk is full. For a lost member that leaves no way to remove it, and no cut is `purged` until it is removed.

**Cause.** The check dates from when replicas were placed without regard to room.

**Fix.** It now applies only to a node that runs. The replicas of a lost one go where they fit, and the status names those that fit nowhere.

**Test.** `MembershipReconcilerTest.aLostNodeMayBeDrainedBesideAFullDisk`.
