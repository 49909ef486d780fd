# A fold never began after an early checkpoint

**Found by** `PairTableIT`, once, in a full run of all tests.

**How it showed.** With `fold-every = 2s`, five healthy nodes held 440,832 links of 39,188 entities, and began no fold in 120 s. No answer was wrong.

**Cause.** A forest with fewer than three links for each entity gets no table, and the controller took both counts from the last checkpoint. The test sends 52,000 links with new names, and then repeats them.
In that run the only era had ended among the new names, at 32,094 entities. The repeats did not fill the next era, and an idle ring ends none. So the controller judged by under two links for each entity, for good, while the forest had eleven.

**Fix.** `FoldPlanner` takes the counts from the head's last report, and from the checkpoint only while it has none.

**Test.** `FoldsTest.aFoldGoesByTheLinksSoFarAndNotByTheLastCheckpoint` fails in both directions without the fix.

`PairTableIT` had a second race, which was never seen. The first fold may begin while links are still sent, since a burst is noticed only every five seconds. A second fold could then take the generation in which the test waits for its first fault.
The test now orders one more cut before its faults. That cut's table has all links so far, and too few follow for another fold.
