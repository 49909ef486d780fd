# A hung disk of the active controller stopped all ingest

**Found by:** an independent test of sick machines.

**How it showed:** Every sync of that node blocked. It kept the lead, and no batch was acknowledged for 100 s, when the test ended.

**Cause:** A controller handed over only once the metadata called it slow, and it could not commit that without its disk.

**Fix:** It also hands over while its own probe's sync has lasted 15 s.

**Test:** `LatencyProbesTest.aDiskCountsAsHungWhileOneSyncTakesVeryLong` covers the probe. The handover was checked only with the script that found the bug.

**Cost:** A shard that this node leads still waits until the watchdog stops the node, a minute later.
