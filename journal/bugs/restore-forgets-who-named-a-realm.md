# A restored cluster joined the accounts of two domains with one short name

**Found by:** an independent test of backups and restores.

**How it showed:** After a restore, `CORP\ann` at a machine of the second domain called `CORP` was saved as the first domain's Ann.

**Cause:** A backup had each realm's name but not its state, and the restore set each as an admin would. A name that an admin has set overrides the machine in a record.

**Fix:** From feature level 4 a backup's safeguards have what the cluster has learned, and the controller takes that over in the commit that begins the links. In an earlier backup, each name that a logon could have given counts as claimed: a wrong guess then keeps accounts apart, and does not join strangers. The command lists those realms.

**Test:** `LearnedSettingsTest`, `RestoreUpdaterTest`. `BackupCoverageTest` fails for any new field of the controller's state until it has a place in a backup, or a reason to have none.
