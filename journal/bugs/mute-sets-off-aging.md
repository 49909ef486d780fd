# A mute made aging delete half of the links on a disk far below its threshold

- **Found by:** an independent test of the operator's tools
- **How it showed:** A cluster rested at 64% with a threshold of 78%. During a mute that matched nothing, the fill read 83% for a moment, and aging dropped 413,310 of 840,000 links.
- **Cause:** The reserve is twice the largest generation, whose size included the output of a running merge. So that file counted three times, although the reserve had been doubled to hold it. Aging acted on one such reading.
- **Fix:** `DataFolder` sizes the reserve by finished files. A merge's inputs outlive it for a moment, so `FreedSpace` also gives aging the lowest fill of the last 3 s.
- **Test:** `DataFolderTest.aJobsMergeTakesFromTheReserveAndDoesNotAddToIt` and `PolicyUpdaterTest.agingGoesByAFillOnlyOnceItHasLasted`. The tester's case now loses nothing on real processes, and the fill peaks at 70%.
- **Cost:** Aging begins 3 s later.
- **Limit:** A merge of the serving forest does take room, and counts once while it runs, unless a job runs too.
