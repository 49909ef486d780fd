# The first node of a grown cluster elected itself while its empty disk was refilled

**Found by** an independent test of storage, on real processes.

**How it showed.** A cluster had grown from one node, and the first returned with an empty disk. While it copied a shard, the leader was silent for a second.
The first node then led with a fifth of the links, and the shard stopped. If the leader had been killed instead, in a cluster of two, its sound log was overwritten, and 38,500 of 48,500 acknowledged links were lost.

**Cause.** A log that is copied from its start names the first node as its only member until the entries of the growth arrive. Ratis elects a sole member without asking for votes, so no rule against lost disks ran.
The guard against such logs looked only when it opened one.

**Fix.** A member that was opened with others never goes by a list of itself alone while it rejoins. It goes by the members that it was opened with, as it does while its log is empty (`MembershipElections`).
That holds for the controller too, for a snapshot from before the growth, and for a first node that has left a group and joins it again. `trust-disk` ends the rejoin phase, so it still lets a sole member lead.

At first [a thread that stood still](stalled-thread-lets-a-member-stand-by-a-wrong-list.md) could still let that happen.

**Test.** `SecondMemberTest.theFirstDoesNotElectItselfWhileItCopiesTheLogFromBeforeTheGrowth`. A case of `LogRecoveryTest` relied on such an election, and now opens its log again as a sole member before it reads it.

**Cost.** None.
