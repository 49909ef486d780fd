# A CSV header that was not UTF-8 was skipped, and the rows were read by position

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the clients.

**How it showed:** Under Excel's `src_ip,src_port,Größe,dest_ip`, every client was linked to `443`.

**Cause:** Such a line was refused before the code that follows headers and quotes saw it.

**Fix:** That code sees every line. Only a row is refused for its bytes.

**Test:** `NoWrongLinksTest.csvLineThatIsNotUtf8MayBeAHeaderOrOpenACell`.
