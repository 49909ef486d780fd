# "Watch these…" set names that could never alert

**Found by:** an independent test of the clients.

**How it showed:** `domain:Evil.Example` and `account:CORP\Bob` were watched as they were pasted. Logs with those very strings then raised no alert.

**Cause:** For an unknown indicator with a prefix, the watch got the pasted text and not the logs' spelling.

**Fix:** It gets the logs' spelling, and the other spellings of that kind.

**Test:** `ConsoleTruthIT.indicatorsThatAreNotKnownYetAreWatchedAsTheLogsWillSpellThem`.
