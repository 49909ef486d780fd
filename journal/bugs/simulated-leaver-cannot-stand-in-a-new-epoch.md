# The simulation's leaving member cannot stand in a new epoch

**Found by** the simulation, at seed 626 of `057885dc`.

**How it showed.** A shard never elected a leader. Its leader had logged a change of members, sent it to the leaving member alone, and lost its disk. The controller began a new epoch, as it should.

**Cause.** The model was wrong, not the system. In a new epoch it went by the new list alone, so the leaving member, whose log was the longest, could not stand.
Real members go by both lists: `InterruptedMoveTest.theMoveEndsInANewEpochWithoutTheLeader` has this very case, as "L", on Ratis.

**Fix.** In the model too, a leaving member whose change lies beyond the floor stands under both lists, and needs a quorum of each. No check, limit or seed was changed.

**Test.** That seed, at that commit, passes with this change alone.
