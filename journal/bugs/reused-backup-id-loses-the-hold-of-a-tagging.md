# A reused id of a backup lost the hold of its unfinished taggings

**Found by:** an independent test of backups, from the code.

**How it showed:** A backup `b` of a cluster that was restored from an earlier `b` has the hold `taggings-of-b`. Only one of the two holds with that id could be set.

**Cause:** The hold's id came from the backup's id alone.

**Fix:** It gets a number if the backup has that id.

**Test:** `TaggingHoldTest.theHoldOfAnEarlierBackupWithTheSameIdDoesNotStandInForIt`.

**Cost:** None.
