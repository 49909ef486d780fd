# A dry run that went on after a tagging ignored the tags, and said that it was exact

**Found by:** an independent test of holds and previews.

**How it showed:** A predicate that reads tags was counted, a tagging took effect, and the count's cursor was sent again.
The reply had the tagging's watermark and `exact: true`, but the old count: 1,000 where 600 links matched.

**Cause:** A complete count moved to the newest watermark and kept its tallies. Only a cut made it begin again.

**Fix:** `DryRunCursor.resumedAt` decides in one place what outdates the tallies. They depend on the predicate, which signs the cursor,
on `now` and the holds, which the cursor carries, and on the cuts and taggings. Mutes do not change them.
A count that reads no tags keeps its work, and an unfinished one stays at its own watermark, so frequent taggings cannot keep a long count from ending.
The cursors of members, trees, groups and links never move to a later watermark, so they do not have this mistake.

**Test:** `DryRunCursorTest`.

**Cost:** After a tagging, such a count reads the links again.
