# A mirror kept the links that were given up with `accept-gap`

- **Found by:** an independent test of exports and feeds.
- **How it showed:** After an accepted gap, a mirror had a group of 63 at a watermark at which the cluster had 54.
- **Cause:** The cursor of an export knew jobs and refreshes, but did not ask about gaps.
- **Fix:** It expires at a gap, and also if it lies beyond a shard's end, as it can after `trust-disk`. A cut that found nothing to drop no longer ends it. The reader then aims at a newer watermark, since no page may name one from before a cut.
- **Test:** `FeedCursorTest`, and `ExportAllIT.aViewAndAMuteShapeAnExportAndJobsEndItsCursor` for the empty cut.
