# A leader with more memory admits more producers than its followers can hold

**The fix below is superseded** by [producers on disk](../producers-on-disk.md): every node now goes by the memory of the smallest possible one.

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** It was not seen on a cluster. A leader of 9 GB or more allows 256 MB of producers, and a follower of 1 GB has 93 MB for them, in a heap of 421 MB.

**Cause.** The table of producers is replicated, but its limit came from the leader's own `memory`.

**Fix.** Heartbeats carry each node's share, and their replies the least of them, by which every leader goes. A limit rises only once the controller has heard from all members.
Producers that are known already stay. So `nodes add` refuses a node that has a smaller share than every member, and less than one of them uses.
Nothing checks a member whose `memory` is lowered at a restart: do that only while the tables are small.

**Test.** `HeartbeatsTest.theMemberWithTheLeastMemoryLimitsTheProducersOfAll` and `aSmallerNodeMayJoinOnlyIfTheProducersFitIt`.
