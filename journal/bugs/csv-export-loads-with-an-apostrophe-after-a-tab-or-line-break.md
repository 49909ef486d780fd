# A CSV export loaded with an extra apostrophe after a tab or a line break

**Found by:** an independent test of the clients.

**How it showed:** A sensor with a tab before a dash came back changed.

**Cause:** The guard was not sought after a line feed, or after a character that was spelled out.

**Fix:** It is.

**Test:** `ExportedCellTest`.

**Cost:** None.
