# Heartbeats from before all machines were suspended outvoted the first after it

- **Found by:** a review of [the fix for one suspended machine](suspended-machine-dates-links-too-early.md), by reading
- **How it showed:** In a unit test. If the controller's leader was suspended with the others, as on one host, the first node to send a heartbeat was told the time of the suspension. Until its next heartbeat it dated links by that, so a cut by age would have dropped them early. No release had this bug.
- **Cause:** `ClockVote` carries each reading on by the leader's monotonic clock, which had stood still too. So the old readings were a majority.
- **Fix:** When the leader's own time of day leaps ahead by over a minute, it forgets all readings and waits for a majority again, as a new leader does.
- **Test:** `ClockVoteTest.readingsFromBeforeAllMachinesWereSuspendedDoNotOutvoteTheFirstAfterIt`
- **Cost:** A leader whose clock jumps ahead refuses links for one more heartbeat, or for ten seconds if the running nodes with right clocks are no majority.
