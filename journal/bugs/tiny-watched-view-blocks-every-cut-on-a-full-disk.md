# A tiny watched view blocked every cut on a nearly full disk

**Found by:** an independent test of [the wait for watched views](../watched-views.md), which caused it.

**How it showed:** A view of one link had a watch that had alerted. Aging ordered a cut at 85% of a small disk. The cut never ended, and the disk filled.

**Cause:** The cut waits for the view's next generation, and no view could write a byte within two margins of the disk's end.

**Fix:** The first 256 KiB of each task of a view's build have the index's priority, so they go on to half a margin before the end. They still leave the reserve for the cut.

**Test:** `OutputWriterTest`.

**What remains:** A larger watched view that has no room still holds up the cut, until space is freed or its watches are removed with `--abandon-alerts`. The status says so.
