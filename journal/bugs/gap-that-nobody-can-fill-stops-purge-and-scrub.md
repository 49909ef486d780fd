# A gap that no replica could fill stopped the purge and the scrub

**Found by** reading the code.

**How it showed.** In a test, a replica kept all links of a finished cut while it asked in vain for a few others.

**Cause.** Filling a gap came before all other work at every step, even after every source had failed.

**Fix.** After each round of failures, the other work gets 300 ms.

**Test.** `ReplicaMaintenanceTest.aGapThatNoReplicaCanFillDoesNotKeepACutsOtherLinksOnDisk`.

**Cost.** A source that returns is asked up to 300 ms later. The cut still does not count as `purged` while the gap lasts.
