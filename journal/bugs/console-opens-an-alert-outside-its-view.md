# An alert of a watch in a view opened the group of all links

**Found by:** an independent test of the console, in a real browser.

**How it showed:** "Show its group" showed 12,444 entities in place of the view's 7.

**Cause:** An alert does not name a view, and the console passed none.

**Fix:** Each row has the view of its watch, and names it. If the watch has been set again or removed since, the row says so, because the view that it had then is not stored.

**Test:** `ConsoleViewsIT.anAlertLeadsToItsPathInTheViewOfItsWatch`.
