# The first restored watches took the others' room

**Found by:** an independent test of backups and restores.

**How it showed:** Of two feeds of 100,000 addresses without a prefix, the second was refused.

**Cause:** Each watch gained its new names as soon as it was set, as far as the limits allowed then.

**Fix:** No watch gains names while a restore is running. Afterwards they do as far as there is room, and the status names the others.

**Test:** `RenamingGuardTest.restoredWatchesGainNoNamesUntilAllAreSet`.
