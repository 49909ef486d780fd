# `restore` took a mute with another `now` for the backup's own, and recorded a backup that was never made

**Found by:** an independent test of the clients.

**How it showed:** The new cluster had a mute with the same id and text, such as `time > now - duration("1h")`, from a later time. `restore` reported success, and other links were muted. Every restore also left `backup.begun` in the audit log.

**Cause:** The controller compared only the text, as it must for an order that is repeated. The command began a backup to learn which mutes were in force.

**Fix:** A backup's mute conflicts with one whose time and compiled predicate both differ. The command reads the list of mutes instead, which also shows those still queued, and names holds that the backup lacks.

**Test:** `BackupIT.aRestoreRefusesAMuteOfTheSameTextFromAnotherTime` and `aRestoreGoesOnBesideALiftedMuteAnEqualMuteAndAnotherHoldAndRecordsNoBackup`.
