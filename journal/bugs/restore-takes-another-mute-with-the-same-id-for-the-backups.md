# `restore` took another mute with the same id for the backup's

**Found by:** an independent test of the fixes.

**How it showed:** A broken-off restore of another backup had left its mutes. The next restore kept those, and reported success.

**Cause:** [The fix for refused mutes](restore-leaves-out-mutes-that-are-in-force.md) accepted a replacement after a conflict of ids too. A mute that the backup lacks went unnoticed in 0.2.0 as well.

**Fix:** Both cases end the restore before its first link. A replacement counts only for a mute whose predicate is refused, and is named.

**Test:** `BackupIT.aRestoreRefusesAClusterWithOtherMutes`.
