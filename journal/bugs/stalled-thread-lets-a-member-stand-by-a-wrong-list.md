# A thread that stood still let a member stand for election by a wrong list of members

**Found by** a review of the fixes for [a first node that is refilled](first-node-elects-itself-while-it-is-refilled.md) and for [a deposed leader](deposed-leader-forgets-the-new-members.md).

**How it showed.** A test stopped the thread that had handed the first entries to an empty first node. The node elected itself, with a log from before the growth.
An independent test then lost acknowledged holds on real processes, in three runs of three: a deposed leader's sync took seven seconds, and it won an election by its old list. With the fix, the same script lost nothing in two runs of several rounds.

**Cause.** The list of members was corrected after each append, when Ratis had already restarted its election timer. The same gap followed each part of a snapshot, where Ratis also syncs a file, and the opening of a log.
Ratis holds the timer during an append's sync, but a request for a vote replaces that timer with one that runs.

**Fix.** Elections are paused from before each of those three calls until the list is corrected (`MembershipElections.correcting`). If the timer runs out meanwhile, Ratis makes the member a candidate that holds no election, so it is made a follower again afterwards.
The member still votes, since a vote depends on no list. Holding Ratis's lock instead could deadlock: an append waits for the thread of an election, which takes that lock.

**Test.** `SecondMemberTest.norDoesItIfAThreadStandsStillBeforeItsListIsCorrected`.

**Cost.** Each append takes the member's lock once more. An election that was due during such a call begins one timeout after it. Two more private methods and a field of Ratis are used.
