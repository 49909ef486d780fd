# `DeposedLeaderTest` sometimes waits for a snapshot that is never sent

**Found by** a run of the unit tests on a loaded machine.

**How it showed.** Two cases ran into their time limit. It came again in 1 of 54 repeats.

**Cause.** The test's set-up had a race. It asked a follower to erase its log before that had applied any entry, so the erasure had nothing to cover and ended at once.
That member then led with its whole log, and sent entries where the test waits for a snapshot. The product was right.

**Fix.** The set-up waits until both members have applied the entries. No limit or assertion has changed.

**Test.** `DeposedLeaderTest`.
