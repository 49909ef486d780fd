# A cursor of small groups gets 409 when a stage retires (open)

**Found by:** an independent test of answers.

**How it showed:** The second page was refused after only 200 new links, which had filled the builder.

**Cause:** The listing reads the builder as it was at the first page, through an undo log that is freed with the stage's memory.

**Fix:** None yet. The retired file has each block's join number, so the sets could be read from it if the cursor also had the number of joins at its first page.

**Test:** `KnownAnswerIssuesIT.aCursorOfSmallGroupsOutlastsTheRetirementOfTheBuilder`, which is expected to fail.
