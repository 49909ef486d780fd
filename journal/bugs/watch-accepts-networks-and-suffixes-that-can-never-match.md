# A watch accepted networks and suffixes that can never match

**Found by:** an independent test of watches.

**How it showed:** `watch add --format plain --to` counted a feed's networks and suffixes as watched, and they never alerted. Over HTTP, `203.0/16` and `*.BAD.example` got 200.

**Cause:** With targets, a pattern is taken for an entity's name. Without them, no pattern is checked.

**Fix:** The cluster refuses a malformed network, and any pattern in a watch with targets. A pattern with capitals also matches in lower case. The command leaves a feed's patterns out of a watch with targets, and counts them.

**Test:** `WatchedPatternsTest`, `PatternTableTest`, `IndicatorsIT.aPatternThatCannotMatchIsWatchedOnlyVerbatim` and `WatchOptionsTest.aFeedsPatternsAreLeftOutOfAWatchWithTargetsAndCounted`.

**Cost:** An entity that is really named like a pattern needs `verbatim=true`. Restores skip the check, so older backups come back whole.
