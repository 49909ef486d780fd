# A resumed restore never shut out the people that it had missed

**Found by:** an independent test of the fixes to backups and sign-on.

**How it showed:** The store's file of revocations was damaged, and then repaired. `--resume` called the restore complete, and nobody was shut out.

**Cause:** Only the first step shut people out, and resuming repeats only the last.

**Fix:** The last step does it too, except for those whom an admin has let in since the restore began. `restore --check` reads the file too.

**Test:** `AccessRestoreTest.theLastStepShutsOutThoseWhomNobodyHasLetInSince`, and `StoreRestoreIT.settingsComeBackAndDamageStopsARestoreUntilItIsResumed` for the check.

**Cost:** One more reading of the audit log, if anybody is shut out.
