# The console called a name that is stored in capitals "not seen"

**Found by:** an independent test of the console.

**How it showed:** `hr-pc-22` was "not seen", though a CSV file had brought `host:HR-PC-22`.

**Cause:** A name was looked up only in lower case and as it was pasted.

**Fix:** Lists, lookups, searches and suggestions also try it in capitals. Other mixtures, such as `Hr-Pc-22`, are still found only as pasted, and the page says so: the forest knows names by their fingerprints, so those need an index without case.

**Test:** `ConsoleListsIT.namesWithCapitalsAreFound`.

**Cost:** A list looks up about twice as many names.
