# A hold that no longer compiled made every backup unrestorable

**Found by:** an independent test of the operator's tools.

**How it showed:** `restore` exited with 2 before the first link, with a message that named no hold.

**Cause:** A hold is compiled with the present `now`, and may fail later. The running cluster then spares every link, but `restore` gave up.

**Fix:** `restore` sets such a hold to `true`, names it, restores the rest, and exits with 1.

**Test:** `BackupIT.costlyMutesAndAHoldThatNoLongerCompilesDoNotSpoilARestore`.
