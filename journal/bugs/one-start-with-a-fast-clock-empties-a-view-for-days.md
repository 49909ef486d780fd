# One start with a fast clock left a view empty for days

**Found by:** an independent test of views.

**How it showed:** A node started two days ahead. After its clock was put right, a view of the last hour stayed two days ahead, and its watch raised no alert.

**Cause:** The first refresh took the unconfirmed time, and no other was due until that time had come.

**Fix:** The controller refuses a refresh while the time is in doubt. A view that is ahead of the present is due at once. See [the design](../jumps-are-no-age.md).

**Test:** `TimeGuardTest.aTimeInDoubtMovesNoViewAndExpiresNoName` and `aViewThatWasMovedAheadIsDueOnceTheClockIsBack`.
