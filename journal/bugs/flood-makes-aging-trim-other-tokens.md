# One token's flood made aging delete the history of others

**Found by:** a review of the documented limits.

**How it showed:** With 4,000 real links and a flood of 2,000 from another token, aging left 1,500 of each. A few huge links did the same, since the cap counts links.

**Cause:** Aging went by how many links each token has, and not by who had filled the disks.

**Fix:** [After a flood, only its senders are trimmed](../floods-spare-others.md).

**Test:** `AgingPlannerTest.aTokenThatIsLargerThanAFloodLosesNothingForIt`, which replaces a test that asserted the bug, and the six tests after it.
