# Two old disks and an absent member turn the controller back

**This bug is open.** No rule for elections can fix it, and the only other remedy breaks a promise about a more common fault.

**Found by** an independent test of recovery.

**How it showed.** Of five nodes, 3 and 4 were down while links were saved and a hold was set. Power failed. Nodes 0 and 1 returned with disks from before, 3 and 4 returned, and 2 stayed away.
A fresh answer lacked the links, and the hold was gone.

**Cause.** Three members commit an entry, and four restarted ones elect a leader. They share two members, which allows for one old disk, not two.

**Why the disks cannot tell.** Take two histories that are the same up to the moment when the disks of 0 and 1 are copied. In the first, power fails at that moment and node 2 never returns.
In the second, 0, 1 and 2 go on as above. Nodes 0, 1, 3 and 4 start with the same bytes in both, shards included, so they act alike. The cluster promises to answer in the first, so it answers in the second.
Refusing whenever two members were last known to be down would not close the gap: the copies may be from before they went down.

**What would fix it.** One of the two numbers must grow.

| Option | What it costs |
|---|---|
| All five elect after a restart | One lost node and a power cut stop the cluster until an operator vouches for the disks. `LossAndRestartIT` requires the opposite. |
| Four of five commit | Any two nodes that are down stop all ingest and all answers, even in a cluster of 64. `ForgetfulVoterIT` requires service without two members. |

Either would trade a promise about two ordinary faults for one about three, of which two are restored disks. So the rule stays: restore at most one node from a copy of its disk,
and give any other an empty folder, which elections discount. A client's `min_watermark` also refuses the older answer.

**Test.** `VoteCounterTest.twoOldDisksAndTwoThatLagElectNobodyWithoutTheFifth`, which is expected to fail.
