# A cursor of small groups got 409 when a stage retired

**Found by:** an independent test of answers.

**How it showed:** The second page was refused after only 200 new links, which had filled the builder.

**Cause:** The listing reads the builder as it was at the first page, through an undo log that is freed with the stage's memory.

**Fix:** The cursor also has the builder's number of joins. Once the stage has retired, `ReplayedSets` replays its journal up to there.

**Test:** `KnownAnswerIssuesIT.aCursorOfSmallGroupsOutlastsTheRetirementOfTheBuilder`. In `ShapeTest`, that builder now retires during the listings too.

**Cost:** Each page from such a stage reads its journal again, and takes up to 16 MB meanwhile.
