# One link with 516 tags failed a tagging, and the cut behind it deleted the incident

- **Found by:** an independent test of deletion
- **How it showed:** The tagging failed on the limit of tags, the cut was done, and 0 of 1,000 links were left.
- **Cause:** That of [the failed tagging](cut-goes-on-after-the-tagging-before-it-failed.md).
- **Fix:** The same.
- **Test:** `TaggingFailuresTest`.
