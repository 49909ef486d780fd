# A pattern with capitals from 0.3.0 does not alert for stored links

**Found by:** an independent test of the fixes to watches.

**How it showed:** `*.BAD.example`, set under 0.3.0, raised no alert after the upgrade for a link to `domain:c2.bad.example` that was saved before it.

**Cause:** The pattern counts as sought in the stored links, though it now matches more.

**Fix:** The entry that finalizes the upgrade has the stored links searched again for each watch with such a pattern. What has alerted does not alert again.

**Test:** `LinkWatchEvaluatorTest.aPatternWithCapitalsFindsStoredLinksAfterAnUpgrade`.
