# "Watch these…" watched a name only up to its comma, and a plain word only as a domain

**Found by:** an independent test of the console's last fixes.

**How it showed:** A pasted `account:cn=eve,ou=staff` or `laptop-7` raised no alert when it appeared, though the same paste then called it known.

**Cause:** The fix for rows of feeds split every line with a prefix, and the whole line counted only if it was known. A plain word was watched in its first spelling alone.

**Fix:** The watch also gets each line, cell and word that has a prefix, and a plain word under every prefix.

**Test:** `ConsoleTruthIT.namesWithCommasAndPlainWordsAreWatchedInEveryReading`.

**Cost:** Such a watch has some names that will never appear.
