# Under an unknown CSV header with an umlaut, a bracket or an empty title, the wrong columns were linked

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the last fixes of CSV.

**How it showed:** Under `Quelle,Port,Größe,Ziel`, each address was linked to the port 443, which joined unrelated hosts.

**Cause:** A first line counted as a possible header only if all its cells were plain ASCII words.

**Fix:** Any first line that is no comment, header or readable row counts as one, and so does one without a time that begins with two usual titles. Under it, a row of four or more columns with a small number in its second is unreadable too.

**Test:** `NoWrongLinksTest.anyFirstLineThatIsNoRowMayBeAHeader`.

**Cost:** In a file without a header whose first row is unreadable, rows with times before 1973, or with four columns and a number as `dst`, are refused. Begin such a file with `#no-header`.
