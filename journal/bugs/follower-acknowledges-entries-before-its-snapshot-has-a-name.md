# A follower could acknowledge entries before its snapshot's name was durable

**Found by** reading the code while every file that a node writes was checked for its syncs. It was never shown on real nodes.

**How it showed.** A follower takes the leader's snapshot, and at once the entries after it. If power fails then, it may come back with those entries and its old snapshot, and has to be copied as if its disk were empty.

**Cause.** Ratis puts the snapshot in place by renaming a folder. Ringstream synced that on the state machine's thread, which the reply did not wait for.

**Fix.** `LogDurability.secureSnapshot` syncs it before the reply.

**Test.** `DeposedLeaderTest.theSnapshotsNewNameIsSyncedForTheReplyAsWellAsForTheStateMachine`.
