# A paused restore from a plain folder woke and overwrote a newer hold

**Found by:** an independent test of the fence for restores.

**How it showed:** The command was paused after it had listed the holds. An admin resumed the restore with a second command, and widened a hold. The first woke and set the old predicate, so a cut dropped 100 held links.

**Cause:** The library reads a subject's revision just before each change, so the revision did not cover the earlier read on which the restore had decided.

**Fix:** After the revision is read, the command checks that the subject is as it last saw it, and that the restore is at the same step. Otherwise it stops.

**Test:** `RestoreIT.aCommandThatWasHeldUpOverwritesNoNewerHold`.

**Cost:** Two more reads for each setting.
