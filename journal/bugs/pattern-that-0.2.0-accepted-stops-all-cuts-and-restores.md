# A hold of 50 names in capitals became too costly, and so kept every link

- **Found by:** an independent test of the fixes for deletion
- **How it showed:** After the upgrade a cut dropped nothing, and the same hold got 422.
- **Cause:** [The repair of patterns](pattern-with-both-cases-drops-wrong-links.md) stored a rewritten pattern, which shares no
  prefixes, and that was weighed.
- **Fix:** The formula keeps the pattern as it was written, which is what is weighed, with a flag for the rewriting. The flag is
  set only if the pattern can also have a letter in both cases.
- **Test:** `PatternMeaningTest.aListOfNamesInCapitalsCostsNoMoreThanItDid`.
- **Cost:** A flagged pattern can cost several times its weight, within the limit of 2,000 characters.
