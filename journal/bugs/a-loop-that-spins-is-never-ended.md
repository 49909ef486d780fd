# A loop other than the main one could spin for ever

**Found by:** reading the design. The bugs of slow parses and predicates then showed such hangs.

**How it showed:** No input is known that still causes one. A node would have stayed a member, and done none of that
loop's work.

**Cause:** The watchdog watched one loop of nine.

**Fix:** The node stops when any other loop has used ten minutes of CPU time without getting to a task that was queued.
A loop that is starved, paused or waiting for its disk uses none, so a slow node is not stopped. For the same reason, a
loop that is blocked for ever is not noticed.

**Test:** `SpinningLoopTest`.
