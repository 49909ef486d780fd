# A hold in an older backup came back narrower

**Found by:** an independent test of the fixes to backups.

**How it showed:** Version 0.2.0 backed up the hold `src < "～"`, which kept 100 links. After a restore that exited with 0, a cut dropped them all.

**Cause:** Only new backups marked a hold whose meaning has changed.

**Fix:** A backup without `safeguards` cannot have the mark. So its holds get the upgrade's test, and one whose meaning may have changed keeps every link, with a note and exit status 1. A repeated try no longer takes that stand-in for the cluster's own hold.

**Test:** `SettingsRestoreTest.aHoldThatMeantMoreToTheVersionThatBackedItUpKeepsEveryLink`.

**Cost:** Such a hold must be set again even if it was first set under 0.2.1 or 0.3.0, since the backup does not say.
