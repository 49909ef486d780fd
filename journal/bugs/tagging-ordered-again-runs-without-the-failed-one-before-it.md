# A tagging that was ordered again ran without the failed one before it

- **Found by:** an independent test of the fixes for deletion
- **How it showed:** Tagging `case` read the tag of `suspects`, and failed with it. Ordered again as the refusal advised, it
  matched nothing, and the next cut dropped all 600,000 links of the incident.
- **Cause:** [The check for failed taggings](cut-goes-on-after-the-tagging-before-it-failed.md) let a job pass if it repeated any
  of them.
- **Fix:** It still needs the failed taggings that came before the one that it repeats.
- **Test:** `TaggingFailuresTest.aTaggingThatFailedWithItCanBeOrderedAgainOnlyAfterIt`.
