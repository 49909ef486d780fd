# A node that restarted often never scrubbed

**Found by:** an independent test of storage, by reading.

**How it showed:** A node that was restarted more often than `scrub-every` kept a damaged segment until something needed it.

**Cause:** Each scrub's first pass came a whole period after the start.

**Fix:** It comes after ten minutes at most (`ScrubSchedule`). That costs one more pass after each start, and for each new forest.

**Test:** `ReplicaMaintenanceTest.aNodeThatIsRestartedEveryHourScrubsToo`.

**What remains:** A pass that a restart interrupts begins again at the first file.
