# A backup policy never ran beside one that was always due

**Found by:** an independent test of backups.

**How it showed:** In a minute, one policy began 30 backups and the other none. Two policies with `--keep 100` also filled the list of 200, and both stopped without a warning.

**Cause:** Due policies were started in the order of their names. And only a success prunes, but none could start in a full list.

**Fix:** The policy that has waited longest goes first. One whose success will delete a backup may start in a full list, and the status names any other that has no room.

**Test:** `BackupUpdaterTest.policiesThatAreAlwaysDueTakeTurnsThoughTheyFillTheList`.

**Cost:** The list can have 220 entries for a while.
