# The console called names "not seen" that were pasted as the logs spell them

**Found by:** an independent test of the console.

**How it showed:** An IPv6 address in full, `ann@corp.example.com` and `CORP\bob` were not seen, although those strings had just given links. A watch on them never alerted.

**Cause:** The console tried prefixes and lower case, but not the rules by which the log formats spell addresses and accounts.

**Fix:** `spellings.js` applies those rules too, and tries that spelling first.

**Test:** `ConsoleCanvasIT.quotesColumnsAndALogsOwnSpellingsAreNoAllClear`.
