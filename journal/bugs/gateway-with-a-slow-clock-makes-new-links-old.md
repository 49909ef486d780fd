# A node whose clock was behind stamped new links as old

- **Found by:** the project's own review, and shown by an independent test of deletion
- **How it showed:** The node was 40 days behind when it took a batch. With all clocks right again, the usual cut dropped those
  links through a retention hold.
- **Cause:** `received` and a missing `time` came from that node's own clock.
- **Fix:** [The time comes from most members' clocks](wrong-clock-deletes-held-links.md).
- **Test:** `ArrivalTimeTest` and `ClockVoteTest`.
