# A short jump of the clock deleted a policy's earlier backups

**Found by:** an independent test of backups.

**How it showed:** A daily policy that kept two backups made one during a jump and one after it, and deleted both earlier ones.

**Cause:** The policy ran on a time that was not agreed, and a clock that went back made it due again.

**Fix:** A policy starts no backup during a jump, and deletes none while the time is in doubt. A backup that is dated ahead displaces none, and a clock that goes back brings no second backup in one period. See [the design](../jumps-are-no-age.md).

**Test:** `BackupUpdaterTest.aStartWithAFastClockCostsNoBackupAndSilencesNoWarning`.
