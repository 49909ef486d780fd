# A CSV export with hidden characters loaded again as other entities

**Found by:** an independent test of the clients.

**How it showed:** A name with a direction mark or two spaces came back from `links.csv` with `‹U+202E›` in it, as a new entity. An invisible character before `=` kept its apostrophe.

**Cause:** A node undid an export's apostrophes, but not its spelling.

**Fix:** In a row that is an export's, `ExportedCell` undoes both. The command and the console now share one spelling.

**Test:** `ExportedCellTest`, and `ConsoleTruthIT.aCsvOfLinksLoadsAgainAsTheSameEntities`.
