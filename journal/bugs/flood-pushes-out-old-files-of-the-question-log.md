# A flood pushed out other users' old lines of the question log

**Found by:** an independent test of the guards, from the code.

**How it showed:** In a unit test, one user's flood deleted a file of version 0.3.0 that also had another's line.

**Cause:** A file counted as its first user's.

**Fix:** Before a file of an earlier run is deleted, it is read. Those with several users get a share of their own, which gives way only while it is the largest.

**Test:** `QuestionLogTest.aFloodDoesNotCostAnOldFileThatAlsoHasTheLinesOfOthers`.

**Cost:** Answers wait while such a file is read, once.
