# A leader whose log hung stayed during a change of members

**Found by:** an independent test of storage, on real processes.

**How it showed:** A shard took no batch for 11.8 s, until the whole node withdrew, if its leader's log hung during a drain.

**Cause:** The leader looked for a stall only between changes, and after its first commit. Ratis also refuses to transfer the lead at other times.

**Fix:** It always looks. If it cannot transfer the lead it steps down, and it does not stand again until its log has synced.

**Test:** `HandOverTest.aLeaderWhoseLogStallsStepsDownIfItCannotNameASuccessor` and `CandidacyCheckTest`. On real processes the batch took 6.7 s, in one run on a busy machine.
