# A cut before the finalize lost a pattern's alerts

**Found by:** an independent test of upgrades.

**How it showed:** During an upgrade from 0.3.1, a watch with targets and a suffix was accepted. A cut dropped its match before the finalize, so it never alerted.

**Cause:** Such patterns are sought only from feature level 3 on, and until then the watch counted as checked.

**Fix:** It is refused until the finalize, as 0.3.1 refused it.

**Test:** `WatchedThroughRenamingsTest.aPatternThatCannotBeSoughtUntilTheFinalizeIsRefused`.
