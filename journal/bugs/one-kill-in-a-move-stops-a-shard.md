# A crash while a Raft group changes its members leaves it without a leader

**Found by** an independent test of recovery.

**How it showed.** One kill and restart of a shard's leader during a drain. All five nodes were up, the shard had no leader, and no producer got through.

**Cause.** Ratis 3.3.0 ties elections to each member's own configuration. A member that is not in both lists of a joint configuration stays in `STARTING` after it
opens its log, and refuses to vote. A voter refuses a candidate that its list lacks. The leaving member shuts down instead of standing, even if its log is the longest.

Reading that code showed a fault of safety too. A leader that is elected in a joint configuration logs the new list alone, before the joint one is committed.
A majority of the old list that has not seen the change can then elect a second leader.

**Fix.** `platform.raft.MembershipElections` lets every member vote whatever its configuration, as Raft does. In a joint configuration, members go by the union of both lists,
so each can stand, and a new leader's first entry needs a majority of both. That holds only for one member in and one out, so `GroupReconfigurer` takes such steps. It also no longer
asks for a change of two members of three, which Ratis refuses for ever. `RejoinGuard`, `VoteCounter` and `FloorCheck` are unchanged, and still judge by the logged lists.

A shard whose new replica was lost, and so had five holders, could begin no recovery epoch. Now it can: the epoch vouches only for the two members that stay. One of
them is in every list that the shard can have had, so no second list can elect without them.

**Test.** `InterruptedMoveTest` stops a move on real Ratis with the joint configuration on each subset of followers, and then restarts all, or loses the leader.
Also `GroupReconfigurerTest`, and `ShardQuorumRecoveryTest.anEpochBeginsAfterTheNewReplicaWasLostAndVouchesOnlyForTheTwoThatStay`.

**Cost.** Ringstream now calls private methods of Ratis (`RatisInternals`), which an upgrade of Ratis must review. After an election in a joint configuration, the group needs three of its four members until the move ends.
