# An older disk of the first node led alone if power failed while the second was joining

**Found by** a review of [the guard against such disks](old-disk-from-before-growth-wipes-out-the-grown-cluster.md), and then on real processes.

**How it showed.** A cluster of one gained a node. Power failed when both were members of the logs, and before the metadata said so. The first returned with a copy from before.
It led the controller alone, and answered without a hold that the second node had. The shard refused.

**Cause.** The guard went by the members in the metadata, which name a joiner only once its replica is complete. For a large shard that takes long.
And for the moment in which the log has both the old list and the new, Ratis lets the first member elect itself, so a disk from that moment passed too.

**Fix.** While a node joins a sole member, that member asks the joiner's log before it opens one that would lead alone, an empty one too. If the joiner is a member, its own log is set aside and filled from there.
For the controller the answer is sure to come, since the joiner calls the first node, and answers its guard only once its log is open (`SoleMemberGuard`).
In the joint configuration both members go by the new list alone, so both must vote (`MembershipElections`).

**The second fix.** At first a shard asked once, and opened its log if the joiner was silent, since a node that died while joining must not stop the cluster. On real processes it was enough that the joiner's disk was slow at the start: the shard then refused for lost links that the joiner had. With this fix, the same run kept every link.
Now the log stays closed, and asks again, until one of three things happens: the joiner answers, even with an empty folder; the controller names a last acknowledged entry that the log has; or `trust-disk` is set.
A controller whose only member is that node is not asked, since it may be on the same older disk. Such a controller [waits for the joiner](sole-node-waits-for-a-dead-joiner.md) anyway.

**Test.** `SecondMemberTest`, and `SoleMemberGuardTest.aJoinerKeepsSilentUntilItsLogCanTellWhetherItHasJoined`.

**Cost.** Such a start can take some seconds longer for each log if the joiner is away.
