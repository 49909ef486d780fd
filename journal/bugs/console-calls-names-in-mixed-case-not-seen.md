# The console called names in mixed case "not seen"

**Found by:** an independent test of the console, in a real browser.

**How it showed:** `john.smith@corp` missed `account:John.Smith@CORP`, and `filesrv.corp.local` missed `host:FileSrv.corp.local`.

**Cause:** No index of names ignores case, so the console tries a few spellings.

**Fix:** It also tries each with the realm in capitals. A name with letters that it does not find is "not seen as spelled". Other mixes are still not found. Walking the index by prefixes would take about ten searches a name, and was not built.

**Test:** `ConsoleListsIT`.
