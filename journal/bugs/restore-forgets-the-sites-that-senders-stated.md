# A restore forgot the sites that senders had stated

**Found by:** an independent test of backups and restores.

**How it showed:** A link was saved as `host:oslo/10.0.0.5`. After a restore, a hold on `host:10.0.0.5` was accepted and a cut dropped the link, and a watch on that name stayed silent.

**Cause:** The list of stated sites, realms and titles was in no backup. Nor were the sites of tokens, unless the tokens came back.

**Fix:** Both are among [what a backup has learned](restore-forgets-who-named-a-realm.md), with the known tags. Backups from before feature level 4 still lack them.

**Test:** `LearnedSettingsTest`.
