# A CSV header after a comment was ignored, and the rows were read by the default columns

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the senders.

**How it showed:** After `sep=,` or `# exported by ...`, a port was saved as a time in 1970, and a sensor joined
unrelated hosts.

**Cause:** Any first line, even an unreadable one, ended the search for a header, in the node and in `send`.

**Fix:** One class, `CsvLines`, tells comments, headers and rows apart for the node, `send` and `kafka`. It looks
for a header until a row has been readable. After that it still takes one that cannot be a link.

**Test:** `NoWrongLinksTest.csvHeaderIsFoundAfterCommentsAndTitles` and
`SplitterTest.headerAfterACommentIsRepeated`.

**Cost:** A later row that begins with `# ` is now unreadable, unless its first name is quoted.
