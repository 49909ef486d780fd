# A jump of the only clock, or of most clocks, made a cut by age drop young links

**Superseded in part** by [confirming the time](../confirming-the-time.md).

- **Found by:** the review of [the fix for one wrong clock](wrong-clock-deletes-held-links.md)
- **How it showed:** The clock of a cluster of one jumped 40 days ahead, and its schedule dropped links that were seconds old. After a jump back, new links were saved as old ones.
- **Cause:** A majority of clocks was believed, whatever they had said a moment before.
- **Fix:** Each heartbeat also says what the time would be by the monotonic clock, since the last agreed time. `LastTimeFile` carries that over a restart. A majority in which
  every clock has jumped by over a minute may have gone wrong or been put right, so it is not believed: `now` is refused, no policy runs, and links get the later
  of the two times. That ends when the clocks jump back, or an operator deletes that file.
- **Test:** `ClockVoteTest.theOnlyClockIsNotTrustedAfterAJumpUntilItIsBack`, `norAreMostClocksIfTheyJumpAlike` and `LastTimeFileTest`
- **Cost:** A large correction of all clocks, a suspended machine, and a stop of over a week need an operator's word before policies go on. The data folder has one more file.
- **Still open:** A node that starts five days after its last run reads the same clock and the same files, whether it was stopped that long or its clock is wrong. Nor
  has a first start anything to compare with. So no rule in the node can tell these apart, and a week is a judgement (`aSmallerJumpAtARestartIsNoticedToo` and
  `ClockVoteTest.clocksThatAreWrongAlikeFromTheFirstStartAreNotBelieved`,
  expected to fail). [The command's own clock](cut-goes-by-clocks-that-are-wrong-alike.md) is a witness for the cuts that it orders.
