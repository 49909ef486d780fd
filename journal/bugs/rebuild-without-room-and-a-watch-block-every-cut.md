# A rebuild without room and any watch blocked every cut

**Found by:** an independent test of full disks.

**How it showed:** An upgrade's new forest did not fit. The status asked for a cut, which stayed queued until the only watch was removed.

**Cause:** Jobs waited for the replacement of a lost forest if there was any watch, also one that never asks that forest.

**Fix:** Only watches with targets in the whole graph make a job wait for it. Their alerts need the graph from before the cut, so there the wait stays, and the status names them and `--abandon-alerts`.

**Test:** `JobSchedulerTest.aWatchThatNeedsNoForestDoesNotHoldUpACut`, and `ForestRebuilderTest.aJobGivesWayToAReplacementOnlyIfWatchesNeedTheLostForest`, which had asserted the wait for a watch without targets.

**Cost:** None.
