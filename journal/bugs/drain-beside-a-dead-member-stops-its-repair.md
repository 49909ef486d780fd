# A drain beside a dead member stopped its repair

**Found by:** an independent test of the operator's tools.

**How it showed:** One of four nodes was dead, and a living one was drained. Three shards stayed at two replicas, and nothing said why.

**Cause:** `drain` counted the dead node among the three that must be left, and no replica is moved to a draining node.

**Fix:** A running node is drained only if three other running nodes are left. A lost node may still be drained.

**Test:** `MembershipReconcilerTest.aRunningNodeIsNotDrainedOntoNodesThatAreDownButALostOneMayBe`.
