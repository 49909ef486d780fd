# A woken node counted, and began a backup of, a half-restored cluster

**Found by:** an independent test of backups.

**How it showed:** A node that was paused as a restore began gave an exact dry run of 2,000 of the backup's 3,000 links, and began a backup of them.

**Cause:** The node asked its own old metadata whether a restore was under way, and then read the controller's present watermark.

**Fix:** The controller refuses that read while a restore lacks links. A backup also repeats its checks with metadata that is as new as its watermark.

**Test:** `ActiveControllerTest.noWatermarkIsGivenOutForReadingPartOfARestore`.

**Cost:** None.
