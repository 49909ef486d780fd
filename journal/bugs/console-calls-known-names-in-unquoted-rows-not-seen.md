# The console called known entities "not seen" in rows without quotes

**Found by:** an independent test of the clients.

**How it showed:** `account:root,bad.example`, `CORP\John Smith,10.1.2.3`, `host:10.1.2.3:443` and `10.1.2.3|443` found nothing, or only a part, though the entities existed.

**Cause:** The console guessed where each name ended, and looked up only that guess.

**Fix:** It splits rows at commas, semicolons and bars, and also looks up the whole line, each cell and each word. Any of those that is known gets a row, whatever its prefix.
A name with a prefix loses its port or final dot, as one without does.

**Test:** `ConsoleTruthIT.knownNamesInRowsWithoutQuotesAreFound`.
