# A restore failed for good once a slow clock was put right

**Found by:** an independent test of restores.

**How it showed:** A restore began on a clock that was 40 days behind. After the clock was put right, `--resume` said that it had begun over a week ago.

**Cause:** The week was measured by the time of day. The shards' memory of pages, for which it stands, does not age by a jump.

**Fix:** The week leaves out the recorded jumps. See [the design](../jumps-are-no-age.md).

**Test:** `ClockJumpsTest` covers the interval, and `TimeGuardTest.onlyAStopThatBeganAtAConfirmedTimeCountsAsAge` the record. Their use in a restore was checked on a real node, and has no test of its own.
