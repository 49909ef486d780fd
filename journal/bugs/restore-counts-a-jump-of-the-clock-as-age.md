# A restored cluster counted an earlier jump of the clock as age

**Found by:** the developer of the rule for jumps, from the code.

**How it showed:** Links that a slow clock had dated 40 days early were safe from aging in their own cluster, and not after a restore.

**Cause:** A backup lacked the jumps.

**Fix:** Both kinds of backup have them, and a restore merges them with its cluster's before the first link.

**Test:** `RestoreUpdaterTest.theClocksJumpsAndWhoIsShutOutComeBackBeforeTheLinks`.

**Cost:** Version 0.3.0 cannot read such a backup.
