# A schedule that was set through a node with a slow clock cut at once

- **Found by:** the project's own review, and shown by an independent test of deletion
- **How it showed:** A daily schedule, set through a node that was two days behind, cut within 10 s.
- **Cause:** Its start came from that node's clock, and was compared with the active controller's.
- **Fix:** [The time comes from most members' clocks](wrong-clock-deletes-held-links.md). Without a majority, no policy can be
  set.
- **Test:** `ClockVoteTest`.
