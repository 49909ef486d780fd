# A watch accepted networks and suffixes that can never match

**Found by:** an independent test of watches.

**How it showed:** `watch add --format plain --to` counted a feed's networks and suffixes as watched, and they never alerted. Over HTTP, `203.0/16` and `*.BAD.example` got 200.

**Cause:** With targets, a pattern is taken for an entity's name. Without them, no pattern is checked.

**Fix:** In part. The command leaves a feed's patterns out of a watch with targets, and counts them.

**Test:** `WatchOptionsTest.aFeedsPatternsAreLeftOutOfAWatchWithTargetsAndCounted`.

**Still open:** The cluster accepts such patterns. A refusal must spare the watches in older backups. `WatchServiceTest.aNetworkThatCanNeverMatchIsRefused` shows it.
