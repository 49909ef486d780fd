# A follower could acknowledge an entry and elect a leader that lacked it

**Found by** a developer who read how Ratis orders appends and votes.

**How it showed.** In a test with real members in one process, a follower had begun an election when its leader's next entry arrived. A third member then asked for its vote, without that entry.
The follower gave the vote and acknowledged the entry too. Of three members, the old leader so commits an entry that the new one overwrites. It was not seen on separate processes, where a partition would have to heal within that election.

**Cause.** Ratis accepts entries under its lock, and logs them after it has released it. In between it waits for the thread of its own election, for up to 1.2 s. A vote in that time goes by the log without the entries, and the reply to the append still names the old term.

**Fix.** Once the entries are in the log, the follower reads its term again under that lock, and fails the append if the term has risen (`RaftRpcHandler.requireNoLaterVote`). A later vote sees the entries. The leader's retry learns the new term.

**Test.** `VoteDuringAppendTest`.

**Cost.** Each append takes the member's lock once more.
