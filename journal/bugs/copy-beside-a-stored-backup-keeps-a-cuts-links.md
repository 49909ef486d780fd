# A copy through the command kept a cut's links while a backup to a store ran

**Found by:** an independent test of backups, from the code.

**How it showed:** A replica went on serving the copy's pages after a cut had taken effect. The copy should then delete itself and exit with 3.

**Cause:** Both kinds of backup had one check, which ignores a cut whose purge a backup to a store is holding back.

**Fix:** A page for the command is refused after any later cut. The backup to the store goes on.

**Test:** `ShardReadServiceTest.aCutOvertakesACopyThroughTheCommandThoughABackupToAStoreGoesOn`.
