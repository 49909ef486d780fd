# A restore did not ask for the sites of old tokens

**Found by:** a review of the upgrade. It was a known issue.

**How it showed:** Several sensor tokens without a site came back as they were, so their offices' private addresses joined.

**Cause:** Only the finalize asked for sites.

**Fix:** If a backup from before feature level 4 has several such tokens, they await their sites, and the restore names them. That also costs a backup of 0.4.0 one command for each token, because it does not show that they were stated.

**Test:** `UnstatedSitesTest.theSensorsOfAnOlderBackupAwaitTheirSitesIfSeveralHaveNone`.
