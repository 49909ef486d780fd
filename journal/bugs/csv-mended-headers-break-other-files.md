# A remark or a row passed for a CSV header, and a header of two titles for a link

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** independent tests of the clients, before and after earlier fixes of CSV headers.

**How it showed:** Under the remark `# src, dst, time`, rows of five columns were refused. Under `src,dst,note`, the row `client,server,static_ip` vanished. Under `src,dst`, the row `server,client` vanished and turned all later links round. `user,machine` was saved as a link, and under `# Src IP, Dst IP, Dst Port` a port became a time in 1970. `client,server,source_host,server_ip` joined every server to the collector.

**Cause:** Each rule guessed in silence where a line could be read in two ways, or looked at the whole line where only the two ends matter.

**Fix:** A remark that lists the first default columns is a comment, since its rows mean the same either way. One that names both ends otherwise is a header, and one of unknown titles is treated like such a header.
A line of two usual titles that could be a link is reported as unreadable, and changes nothing for the rows after it. `client` and `server` count as a pair beside `server_ip`.

What is left cannot be fixed. `Benutzer,Rechner` as a header and as a link between two hosts are the same bytes, and a file without a header is documented. The README lists it.

**Test:** `NoWrongLinksTest`: `aRemarkMayNameTheFirstColumns`, `titlesWithSpacesAreNoProse`, `aColumnOfAddressesDoesNotMakeARowAHeader`, `csvHeaderOfTwoUnknownTitlesIsNoLink` and `csvRowThatMayBeAHeaderIsReportedAndTurnsNoLaterRowRound`. The last replaces a test that was expected to fail, and that asked for `client,server` to be saved: as the header of a joined file, that line must not be. `csvHeaderOfAnyTwoTitlesIsNoLink` is expected to fail.

**Cost:** A link between hosts called `client` and `server`, or `user` and `machine`, needs a time or the line `#no-header` in those places.
