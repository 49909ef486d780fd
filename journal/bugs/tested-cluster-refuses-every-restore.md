# A cluster that had passed the guide's test refused every restore

**Found by:** an independent test of backups and restores.

**How it showed:** One test link was sent and cut again. The restore still said that the cluster had links.

**Cause:** It asked whether a link had ever been saved.

**Fix:** A cluster also counts as empty if a cut dropped links and left none, no mute hid any from that count, and none was saved since. The refusal names that cut.

**Test:** `RestoreUpdaterTest.aClusterHasNoLinksOnceACutHasDroppedAllThatWereSaved`.
