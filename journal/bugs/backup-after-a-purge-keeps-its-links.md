# A backup that was made after a purge kept the cut's links

**Found by:** the list of known limits.

**How it showed:** After a cut, a new backup and the deletion of all earlier ones, the store still had the dropped links, for up to 45 days of further backups.

**Cause:** A page was shared until half of its links were dropped.

**Fix:** A page is written again once any is. Doing so only for purged cuts would save little, since a purge follows within minutes.

**Test:** `ShardUploadTest.noFileOfABackupHasALinkThatWasDroppedBeforeIt`.

**Cost:** After a cut that touches every page, the next backup uploads its whole size, and the store holds both. In [the measured case](../backups.md#results) that would be up to 100% in place of 4.6%. It was not measured again.
