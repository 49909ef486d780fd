# A paused member of `kafka` woke, moved the group's offsets back, and saved messages again

**Found by:** an independent test of the senders.

**How it showed:** With `group.protocol=consumer`, up to 126,190 links were saved twice after another member had
taken over and been stopped.

**Cause:** A member that has been fenced commits with no epoch until its next poll, and an empty group accepts that.

**Fix:** `OffsetCommitter` reads the group's offsets just before each commit, and commits only over this member's
own. Otherwise the partition is opened again at the group's offset. Kafka has no conditional commit, so a pause in
the microseconds between the check and the commit is still covered only by the commit leaving before the member
hears that it is fenced.

**Test:** `GroupMemberTest.aMemberThatWakesDoesNotMoveTheGroupsOffsetBack`.

**Cost:** One more request to Kafka for each commit.
