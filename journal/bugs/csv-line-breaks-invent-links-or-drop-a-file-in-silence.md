# The text of a CSV cell that spans lines became links, and a file with CR line ends vanished

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the clients.

**How it showed:** An ignored `message` column had line breaks, and one of its lines was saved as a link. A file whose lines end with CR gave no link, and `send` exited with 0.

**Cause:** Each line was read without regard to a quote that the line before had left open. A header could have any characters, so the whole second file was one.

**Fix:** `CsvQuotes` lets the lines after an open quote wait for the next quote. If that closes a cell, they are unreadable. Otherwise the first quote was stray, and they are rows, as before. `send` does not end a full batch in such a cell. A line with a CR in it is no header.

Long cells, and those in which the writer pauses, were [fixed later](csv-text-of-a-long-or-slow-cell-becomes-links.md).

**Test:** `NoWrongLinksTest.textOfACellThatSpansLinesIsNeitherARowNorAHeader` and `csvWhoseLinesEndWithCrIsNoHeader`, and `SplitterTest.noBatchEndsInACsvCellThatSpansLinesAndItsTextIsNoHeader`.
