# A large lookup was answered, but never logged

**Found by:** an independent test of roles.

**How it showed:** Lookups of 10,000 names of 400 bytes got 200, and the question log had only `"lost":1`.

**Cause:** Such a line was larger than the log's whole queue.

**Fix:** A line that does not fit is logged with the first ten values of each list, and a count of the others.

**Test:** `QuestionLogTest.aLookupThatIsTooLargeForTheQueueIsLoggedInShort`.

**What remains:** The other names of such a lookup are not recorded.
