# One jump of the clock silenced the warning of an overdue backup

**Found by:** an independent test of backups.

**How it showed:** A policy made a backup while the clock was 40 days ahead. Later backups were dated as far ahead, and the policy never counted as overdue.

**Cause:** A backup's start never falls below the last one's, and the status took that start for the time.

**Fix:** A policy starts no backup during a jump. The status dates a backup by the earlier of its start and its end, and passes over those that are dated ahead. See [the design](../jumps-are-no-age.md).

**Test:** `BackupUpdaterTest.aStartWithAFastClockCostsNoBackupAndSilencesNoWarning`.
