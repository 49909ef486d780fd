# After a jump of all clocks, one node's restart or empty disk made the cluster accept the wrong time

- **Found by:** an independent test of [the fix for jumps](jump-of-the-only-clock-makes-a-cut-drop-young-links.md)
- **How it showed:** Three clocks jumped 40 days, and the schedule waited. One node returned with an empty disk, and the schedule dropped held links that were a minute old. After a jump of five days, a restart did the same.
- **Cause:** A node that had nothing to compare its clock with counted as one that had not jumped, and one such clock vouched for the time.
- **Fix:** Only a node that has been told an agreed time, or whose operator has accepted its clock, vouches for it. The others are believed only if they outnumber those that saw a jump.
  `LastTimeFile` also keeps a jump that was noticed, so a restart does not forget it.
- **Test:** `ClockVoteTest.aNodeThatStartsAfterTheJumpDoesNotVouchForIt` and `LastTimeFileTest.soDoesASmallerOneThatWasNoticedUnlessTheClockIsPutBack`
