# The console called known indicators "not seen" if they were quoted or had a second column

**Found by:** an independent test of the console.

**How it showed:** The output of `ringstream export`, prefixed names with a second column, and addresses in single quotes all gave "0 of 2 indicators known".

**Cause:** A line was split into fields only if it had a bare address or domain. Otherwise the whole line, with its quotes, was looked up as one name.

**Fix:** A line is first split into cells, at tabs and by the quoting of CSV. A name with a prefix counts as a field, and quotes and brackets around an item
are dropped. The table says that bare words beside an address are not checked.

**Test:** `ConsoleCanvasIT.quotesColumnsAndALogsOwnSpellingsAreNoAllClear`.
