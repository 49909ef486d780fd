# After a restart, a minority of wrong clocks dated links on every node

- **Found by:** an independent test of deletion
- **How it showed:** With two of five clocks 40 days behind, links of the first moments after a restart were dated 40 days back, and a cut dropped them in spite of a hold. No release had this bug.
- **Cause:** `ClockVote` gave out its median as soon as a majority had been heard, whether or not that majority agreed.
- **Fix:** It gives no time until a majority agrees, all members are heard, or ten seconds have passed. Without a majority it then leaves out the clocks that
  [have jumped](jump-of-the-only-clock-makes-a-cut-drop-young-links.md), and takes the latest of the rest, so that no link is older than it should be.
- **Test:** `ClockVoteTest.twoWrongClocksOfFiveDateNothingWhileTwoRightOnesAreAway`, and `oneClockIsNoMajorityAndOfTwoThatDifferTheLaterCounts`, which now also checks the wait.
- **Cost:** If clocks differ and a member is away, a node that has just started may wait ten seconds before it serves.
