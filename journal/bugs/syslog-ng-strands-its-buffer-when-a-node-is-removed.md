# The documented syslog-ng configuration loses a worker's buffer if `workers` is lowered

**Found by:** an independent test of the fix that added the buffer.

**How it showed:** Records waited on disk, and the operator lowered `workers` to match the URLs, as the page then said. 5,000 of 19,000 were never sent.

**Cause:** Each worker has a buffer of its own, and syslog-ng never opens that of a worker that is gone.

**Fix:** None yet; the page now says to keep the number. One worker was tried and undone. It stalls again and again while a node is frozen, and `SyslogNgIT.losesNothingWhenItsNodeIsKilledAndTheNextOneFreezes` once ran out of time with it.

**Test:** None yet.
