# A node that woke after a cut went on with a dry run that had counted the deleted links

**Found by:** an independent test of holds and previews.

**How it showed:** A node was paused while a cut took effect. It then got the cursor of an earlier count, and replied with 100 links,
`exact: true` and the cut's watermark, at which no link was left.

**Cause:** The node read the watermark from the controller, but looked for later cuts in its own metadata, which was older.

**Fix:** A dry run waits for the metadata of the watermark that it has read (`MetadataCache.await`), and takes the cuts, the taggings,
the holds and the state of a restore from that one version. This replaced a special case for the holds.
The other cursors already used metadata that is as new as their answers.

**Test:** `DryRunCursorTest`.

**Cost:** A node that stays behind for 1.5 s refuses the dry run with 503.
