# A second tagging made a cut drop what it had spared for a cancelled one

- **Found by:** an independent test of jobs.
- **How it showed:** A waiting cut heeded a later tagging, which was then cancelled. After another tagging with that tag, the cut listed only the second, and dropped the first one's links.
- **Cause:** `CutDelays` made the list anew from the taggings that had added their tags or still might.
- **Fix:** The list only grows. The cut then counts on tags that were never added, so a further tagging that reads such a tag, and adds another, is refused with the advice to set a hold.
- **Test:** `CutDelaysTest.aSecondTaggingDoesNotMakeACutForgetACancelledOne`, and the test after it. Seed 1217 of the simulation met the new refusal, which the simulation now allows once a tagging has been withdrawn.
