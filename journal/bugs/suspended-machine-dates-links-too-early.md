# A machine that woke from a suspension dated its first links too early

- **Found by:** an independent test of the core, by reading
- **How it showed:** Not run. Until its next heartbeat, the node would have dated links by the time at which it was suspended, and a cut by age would have dropped them early. No release had this bug.
- **Cause:** `ClusterClock` carries the time on by the monotonic clock, which stands still during a suspension.
- **Fix:** If its own clock has jumped since the controller last told it the time, a node refuses links and `now` with 503 until the next heartbeat. It ignores the time in a reply that spans such a jump.
- **Test:** `ClockVoteTest.aMachineThatWasSuspendedDatesNothingUntilItsNextHeartbeat`
- **Cost:** A jump of a node's clock costs it up to half a second of 503.
