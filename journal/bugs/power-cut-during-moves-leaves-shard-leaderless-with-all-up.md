# A power cut leaves a shard without a leader if its newest member has an empty log

**Found by** an independent test of recovery.

**How it showed.** Drains were ordered and called off within seconds, and then all nodes were killed. With every node back, a shard had no leader.

**Cause.** The logs of two members named a third whose log was empty. Ratis gives such a member no configuration, and it then refuses every vote, while the restarted members need all three.

**Fix.** Every member votes and can stand. See [the mechanism](one-kill-in-a-move-stops-a-shard.md).

**Test.** `InterruptedMoveTest.theMoveEndsAfterAPowerCutThatLeftTheJoinerEmpty`.
