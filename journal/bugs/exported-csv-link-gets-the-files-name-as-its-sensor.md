# A link without a sensor came back from a CSV export with the file's name as its sensor

**Found by:** an independent test of the clients.

**How it showed:** After `export --tree` and `send --format csv`, a predicate on `sensor` selected other links than before.

**Cause:** An empty cell meant that the row names no sensor, so it got the default.

**Fix:** Under an export's header, an empty sensor stays empty.

**Test:** `ExportedCellTest.anExportedLinkWithoutASensorGetsNone`.
