# Restarted between an unknown CSV header and its first row, `send --follow` links the wrong columns

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the last fixes of CSV.

**How it showed:** The log had only `Quelle,Port,Größe,Ziel` at the restart. Its later rows linked each address to a port.

**Cause:** The marker `#unknown-header` is stored only once a row has come. Stored earlier, it would keep a real header after a preamble from counting as the first.

**Fix:** A second marker, `#unknown-header-or-preamble`, says that no readable row has come.

**Test:** `SplitterTest.anUnknownCsvHeaderOutlastsARestart`.
