# A node was drained before its replacement was up

**Found by:** an independent test of storage, on real processes.

**How it showed:** `nodes replace`, run just as the new node started, put two copies of every shard into one zone, and then copied everything again.

**Cause:** A new member counts as down, and has no zone, until its first heartbeat as a member. The drain came before that.

**Fix:** A drain gets 503 while a member that has announced itself has yet to be heard. The command and the Java library send it again.

**Test:** `MembershipReconcilerTest.nothingIsDrainedUntilANodeThatWasJustAddedIsUp`.
