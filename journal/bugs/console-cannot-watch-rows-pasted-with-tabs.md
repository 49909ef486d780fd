# "Watch these…" was refused for rows that were pasted from a spreadsheet

**Found by:** an independent test of [the fix before](console-watches-a-name-only-up-to-its-comma.md).

**How it showed:** The watch got 422, because a name had a control character.

**Cause:** The whole line was watched as a possible name, tabs and all.

**Fix:** A reading with a control character is no name.

**Test:** `ConsoleTruthIT.namesWithCommasAndPlainWordsAreWatchedInEveryReading`.
