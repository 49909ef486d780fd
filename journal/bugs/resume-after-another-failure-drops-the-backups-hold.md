# Resuming after any failure left out a backup's hold

**Found by:** an independent test of backups, from the code.

**How it showed:** A restore fails on a missing settings file, and advises `--resume`. That also chose the cluster's hold over the backup's, with exit status 0. Of several holds that differed, only the first was named.

**Cause:** One option had two meanings.

**Fix:** A restore from a store keeps its own holds only after it has once stopped at them, and it then names them all. A restore from a plain folder at first took its own beginning for that stop, so a command that was killed in between still chose. It now reports the stop to the cluster, after it has printed it.

**Test:** `StoreRestoreIT.resumingAfterAnotherFailureDoesNotChooseBetweenTwoHolds` and `RestoreIT.resumingACommandThatWasKilledAsItBeganChoosesNoHold`.

**Cost:** A first run with `--resume` stops at a differing hold too.
