# The active controller exited when a node went down in the middle of a round

**Found by** an independent test of changes of members, on real processes.

**How it showed.** Two of five nodes were cut off on a busy machine. The active controller's process ended with `NoSuchElementException`, which left its side without a majority.

**Cause.** `NodeLiveness` reads the clock at each call. `SlowNodeDetector` listed the nodes that were up, and then insisted on the report of each, which a node no longer has once it has been silent for two seconds. `StallTracker` did the same.

**Fix.** Both take the node's last report, which time does not remove. No other caller insists on a report.

**Test.** `SlowNodeDetectorTest.nodesMayGoDownAtAnyMomentOfARound`, whose clock advances at each reading. It failed for each of the two.

**Cost.** None.
