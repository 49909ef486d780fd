# A cluster of one that restarts waits for a second node that died while joining (open)

**Found by** a review of [the guard against disks from before the growth](old-disk-from-before-growth-wipes-out-the-grown-cluster.md).

**How it shows.** A node is added to a cluster of one and dies before it has joined. If the first node restarts, it opens no log until that node answers or `trust-disk` is set, and its log says so.
A shard waits alike once the controller has begun to replace the joiner: its placement then names both nodes as members, while its log names one.

**Cause.** Take two histories that are the same until the second node is added. In one, that node dies. In the other, it joins, both acknowledge changes, and the first returns on a snapshot from before that while the second is away.
The first node has the same files and hears the same silence in both. If it led in one, it would lose acknowledged changes in the other.

**Fix.** None is possible for the controller, which has no witness. A shard has one, and [goes on by its word](old-disk-leads-alone-while-the-second-node-joins.md) while the joiner is not yet being replaced.
After that it would have to lead by a list that its placement contradicts, which [the rule for a first node that is refilled](first-node-elects-itself-while-it-is-refilled.md) forbids. That was left as it is.

**Test.** `SecondMemberTest.withoutAWitnessTheFirstGoesOnThoughTheSecondDiedBeforeItJoined` and, for a shard, `withAWitnessTheFirstGoesOnThoughTheSecondIsBeingReplaced` are expected to fail.
