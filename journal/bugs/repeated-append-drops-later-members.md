# A repeated append made a member forget a later list of members

**Found by** a developer who looked for other cases of [a deposed leader's outdated list](deposed-leader-forgets-the-new-members.md).

**How it showed.** In a test with real members in one process, a follower got an entry and a change of members, and then the first entry again. Its log kept the change, but it went by the old list, by which it could have won an election beside another leader.
A late duplicate can be such an append, as can one from a leader that has searched too far back. It was not seen on separate processes.

**Cause.** Ratis drops all configurations from an append's first index on, whether or not it truncates the log.

**Fix.** A member notes which configurations follow the append, and afterwards adopts those that its log still has (`MembershipElections.restoreFromLog`). Elections are paused meanwhile.

**Test.** `TruncatedMembersTest.entriesThatAMemberHasAlreadyLeaveItItsLaterMembers`.

**Cost.** One more private field of Ratis is read.
