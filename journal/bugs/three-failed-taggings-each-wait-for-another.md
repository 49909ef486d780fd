# Three failed taggings that read each other's tags in a cycle could not be ordered again

- **Found by:** an independent test of deletion
- **How it showed:** The repeat of each got 409, which named another of them. No release had this bug.
- **Cause:** A repeat passed over a later failure only if that one read its tag directly.
- **Fix:** It passes over every failure that came after its first try, whose tags that try would not have seen either.
- **Test:** `TaggingFailuresTest.theFirstOfThreeThatReadEachOtherInACycleCanBeOrderedAgain`
