# A restored tag made replicas disagree about a tagging of 0.2.0

**Found by:** an independent test of the latest fixes to the answers.

**How it showed:** 0.2.0 had lost the tag `keep`. A tagging read that tag while one node was down, and the other two purged it. After the upgrade only the third had the new tag, so a cut of links without it deleted them on two replicas and kept them on the third.

**Cause:** [The earlier fix](restored-tag-brings-back-a-link-that-0.2.0-dropped.md) let 0.2.0's cuts judge by the tags as it stored them, but applied its taggings to the repaired tags.

**Fix:** Every job that ended before the upgrade sees the tags as 0.2.0 stored them. Later jobs see what those added, and the repair. So it does not matter whether a replica purges such a tagging before the upgrade or after it. Replicas that already disagreed under 0.2.0, as when only some had lost the tag, were not reconciled. So [a later fix](replica-that-missed-the-lost-tag-still-splits.md) applies the old taggings again, and keeps this rule for cuts only.

**Test:** `ReadFilterTest.aTaggingOfVersion02HasOneOutcomeWhetherItIsPurgedBeforeTheUpgradeOrAfter` and the one after it.
