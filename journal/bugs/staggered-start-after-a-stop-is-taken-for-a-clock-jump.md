# A staggered start was taken for a jump of the clocks

**Found by:** an independent test of upgrades.

**How it showed:** In a cluster of eight, the controller came up ten seconds before most nodes. A cut by age then kept links that were old enough, and counted them as held.

**Cause:** Any step that was first seen while the time was not agreed was recorded as a jump, also if too few clocks had been heard.

**Fix:** That takes a jump that the nodes have seen, or a time that was not confirmed before the stop, or a stop of over a week. The first fix forgot that last case, and an independent test then made aging delete new links.

**Test:** `TimeGuardTest.aStartAtWhichMostNodesAreLateIsAJumpOnlyAfterAWeek`.
