# The page of merges hid rows in silence

**Found by:** an independent test of the console, in a real browser.

**How it showed:** It showed 100 of 154 merges and no way to the others. Six minutes after 70 merges it said that none had merged lately. It also forgot its view after a visit to another tab.

**Cause:** It kept 100 rows of the last 3,000 watermarks, and offered more only if it had fewer.

**Fix:** A full page links to the next, also within one step. A page that would be empty looks further back by itself, at most through the whole feed.

**Test:** `ConsoleOlderMergesIT`.
